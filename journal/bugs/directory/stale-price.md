# A host goes on paying a toll that nobody asks any more

**Found by** a model tester.

**How it showed.** Half-full directories were restarted with more storage. 75 s later, 14 of 40 services were still unpublished, and `status` spoke of a toll. 0.5.0 had all acknowledged in 31 s, so this came with [paying the least](host-overpays-tolls.md).

**Cause, as read.** A seat that has quoted a price is asked again only after 15 to 30 minutes. Neither its restart nor another descriptor's free Put shortens that.

**Open.** No attempt has been made yet.

**Test.** `Paying.APriceThatHasFallenCanKeepAServiceUnpublishedForMinutes` is expected to fail.
