# A visitor's end was held back from a backend that waited for it

**Found by** a model tester who tried the fixes.

**How it showed.** `connect` hung on a backend with `SO_RCVLOWAT`, and `run -- curl` on a long poll that
watched only for a hang-up.

**Cause.** The fix of [connect-exits-0-undelivered](../door/connect-exits-0-undelivered.md) passed the end on only
once a local backend had read everything.

**Fix.** The end waits 2 s at most, unless the backend has ended its own direction. The receipt [still waits
for the reading](../sandbox/publish-queue-gives-receipts.md).

**Considered, and wrong guesses.** Passing the end at once would race with a backend that half-closes as it
accepts.

**Cost.** Such a backend sees the end 2 s late. See also [receipt-after-late-half-close](../linux/receipt-after-late-half-close.md).

**Test.** `test_receipts.py::test_a_backend_that_reads_only_after_the_end_is_given_it`.
