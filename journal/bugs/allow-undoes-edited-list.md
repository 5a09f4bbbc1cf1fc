# `allow` undid an edit of the list of clients

**Found by** a model tester.

**How it showed.** A client's line was deleted. Before the reload came an `allow`, or another host's revocation. All exited 0, and the client was served.

**Cause.** The host wrote the list from memory over a file that had changed.

**Fix.** Each write first reads the file that it replaces. The lines that an edit has deleted or added are then applied, as a reload would.

**Left.** A crash between that write and the next loses the edit. A file that a reload would refuse is replaced, with a warning.

**Test.** `test_an_edit_that_awaits_its_reload_outlasts_an_allow`, which failed without the fix.
