# `sshd` inside root's `run` let nobody in

**Found by** a model tester for clients.

**How it showed.** If `run` was started from a login, `pam_loginuid` failed every session. 0.2.0 worked.

**Cause.** In [root's user namespace](run-reaches-run-through-proc.md) the login id cannot be changed. The module excuses that in a
user namespace, but took ours for the machine's, since its map was the same single line.

**Fix.** Root has a line of its own in the map.

**Considered.** Clearing the login id would hide from the audit log who started the server.

**Cost.** Sessions inside keep the login id of whoever started `run`.

**Test.** `test_run_hides_machine.py::test_pam_can_tell_that_it_is_in_a_user_namespace`.
