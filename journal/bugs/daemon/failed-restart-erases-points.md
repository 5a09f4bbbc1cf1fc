# A failed restart erased the running host's points

**Found by** a model tester.

**How it showed.** After a `restart` with a mistyped backend, `points/` was empty and stayed so. The host's next start began afresh.

**Cause.** The new process erased the file as it started, since it cannot use the old one's points. The old one took the file to be still there.

**Fix.** `SavedServices` writes and erases nothing until the replacement is decided. That covers every reason for which a new process drops a file.

**Cost.** None.

**Test.** `test_replace.py::test_one_that_fails_leaves_the_stored_points` failed without the fix.
