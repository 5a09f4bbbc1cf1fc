# Under ThreadSanitizer, a second fault in the store ended the process

**Found by** a run of the unit tests under ThreadSanitizer, which reported no race.

**How it showed.** The test that truncates a store in use died of SIGBUS, three times of three. No other build did.

**Cause.** The handler jumps out, and relied on `SA_NODEFER` to leave the signal unblocked. ThreadSanitizer runs handlers with more
signals blocked than was asked, so the next fault was fatal. That is inferred from the cure, and not from its source.

**Fix.** The handler restores the interrupted thread's signal mask before it jumps.

**Considered.** Having `sigsetjmp` save the mask would cost a system call for every read of the store.

**Cost.** None.

**Test.** `LmdbStoreTest.TruncatedInUseItFailsAndNeverDeniesARecord`, built as [Development](../../../docs/development.md#threadsanitizer) says.
