# A failed `revoke` on a read-only `keys/` left the host unhealthy for good

**Found by** a model tester, with `keys/` mounted as a Kubernetes Secret is.

**Cause.** A list of clients that cannot be written is written again until that works. Nothing asked whether the file already said the same, as it does once the operator has corrected it.
A failed `allow` did the same, though its file had been right all along.

**Fix.** Before each write the disk's thread reads the list. If the write fails but the list agreed, a sync of the folder settles it.

**Considered.** Comparing in `Guests::adopt`, at the reload, would miss the failed `allow`. It would also race with a write that is under way, and trust a rename whose sync had failed.

**Test.** `GuestListFile.OneThatCannotBeWrittenIsNoTroubleOnceItAgrees`.
