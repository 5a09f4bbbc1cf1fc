# `allow` overwrote an edit that had kept its checksum

**Found by** a model developer, as what [an earlier fix](allow-undoes-edited-list.md) had left.

**How it showed.** A client's line was deleted from `NAME.clients`, and the `CHECKSUM` line was not. An `allow` exited 0 and put the client back. Only the log had a warning.

**Cause.** A list that could not be read was replaced from memory, as were the new lines of one that was too long. A write that was repeated after a failure, or made at exit, did not look at the file at all.
And a good edit was replaced before it was adopted, so a crash could lose it.

**Fix.** Each try at writing first reads the file, and leaves it alone if it cannot be read or has an edit that was not adopted. A command that meets a good edit adopts it, and then writes.
Otherwise `allow` fails and changes nothing. `revoke` shuts the client out, stores that in its record, and fails. The host is then unhealthy until the file is mended and reloaded.

**Rejected.** To honour the edit. A file that was cut after a line has the same bytes, and would revoke the remaining clients on every host.

**Cost.** Meanwhile `revoke` on another host says that this one has not confirmed.

**Tests.** `test_no_command_replaces_an_edit_that_a_reload_would_refuse`, `test_another_hosts_revocation_replaces_no_edit_that_kept_its_checksum` and `GuestListFile.NeitherARepeatedWriteNorTheLastOneReplacesAnEdit`. All failed without the fix.
