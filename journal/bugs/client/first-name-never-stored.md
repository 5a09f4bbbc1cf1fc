# A first name that a full disk refused was never stored

**Found by** a model tester.

**How it showed.** `name list` showed the name, and it was gone after a restart, though the disk had had room for a minute.

**Cause.** `keys/` was made once for each change, and the retries wrote only the file.

**Fix.** Each try makes the folder.

**Test.** `Names.AFailedWriteIsReportedAndRepeated`, which used to make the folder itself.
