# `ssh` refused the machine's settings inside an ordinary user's `run`

**Found by** a model tester for clients.

**How it showed.** With any file in `/etc/ssh/ssh_config.d`, `run -- ssh` failed with "Bad owner or permissions".

**Cause.** Only the user's own id exists inside, so root's files seem to be nobody's, and `ssh` checks those that it includes.

**Fix.** They are covered with the user's own copies.

**Cost.** A file that is included from elsewhere is still refused.

**Test.** `test_run_hides_machine.py::test_ssh_accepts_the_machines_settings`.
