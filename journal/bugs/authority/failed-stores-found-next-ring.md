# The next ring seats directories whose stores have failed

**Found by** a model tester.

**How it showed.** The stores of three of ten directories were damaged, one at a time, and each was replaced before the next. The next ring seated all three, and 5 to 28 services of 40 were not acknowledged in that period.

**Cause, as read.** A draw takes every directory that is up, and ignores `cannot_store`. Such a founder is never sure, and `can_spare` needs five sure seats, so an arc with all three is never repaired.

**Open.** No attempt has been made yet.

**Test.** `Rules.TheNextRingCanSeatThreeWhoseStoresFailedOneByOne` is expected to fail.
