# `allow` undid an edit of the list of clients

**Found by** a model tester.

**How it showed.** A client's line was deleted. Before the reload came an `allow`, or another host's revocation. All exited 0, and the client was served.

**Cause.** The host wrote the list from memory over a file that had changed.

**Fix.** Each write first reads the file that it replaces. An edit is then adopted, as by a reload that came just before the command.

**What failed.** At first its lines became revocations and grants, one by one. A model tester showed that a new name then revoked its key, and that `revoke` admitted a name's new key: `test_a_command_counts_as_later_than_an_edit`.
Another showed that the second write left a revoked name barred from later edits: `test_a_revocation_that_met_an_edit_leaves_its_name_free`.

**Later.** A crash could still lose the edit, and a file that a reload would refuse was replaced. Both [are fixed](allow-replaces-refused-edit.md).

**Test.** `test_an_edit_that_awaits_its_reload_outlasts_an_allow`, which failed without the fix.
