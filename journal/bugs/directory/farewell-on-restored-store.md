# A store that was restored under a running relay got a farewell

**Found by** a model tester who tried the fix of [moved seats](moved-seats-never-acknowledge.md).

**How it showed.** The last holder's store was overwritten with a backup, and the relay was then restarted with SIGTERM. It was sure at
once, and a fetch gave an old revision.

**Cause.** The store noticed only a file that was unlinked or shorter, so the farewell was written on top of the old copy.

**Fix.** A commit or a snapshot whose transaction number has gone back finds the store damaged. It then takes no farewell.

**Cost.** None.

**Test.** `LmdbRollBack.AnOldCopyWrittenOverTheFileTakesNoCommit`.
