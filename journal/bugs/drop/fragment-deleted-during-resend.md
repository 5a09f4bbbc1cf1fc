# "Received" listed parts that had been deleted while the tip was sent again

**Found by** a model tester.

**How it showed.** A cut tip was marked incomplete while its second try was at 68%. The operator deleted the fragment, and the source was then told that all three parts had arrived. The inbox had one.

**Cause.** [The fix for doubled tips](tip-sent-again-is-doubled.md) dropped a part as soon as it saw the earlier copy, which can be hours before the receipt.

**Fix.** The new copy is held until the request ends, and is stored if the earlier one has gone by then.

**Cost.** A repeat takes its room on the disk until it ends. A fragment that is collected meanwhile comes again, under the same tag.

**Test.** `test_a_fragment_may_be_deleted_while_its_tip_is_sent_again`, which failed without the fix.
