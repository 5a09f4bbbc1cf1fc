# `ssh` refused the machine's settings inside an ordinary user's `run`

**Found by** a model tester for clients.

**How it showed.** With any file in `/etc/ssh/ssh_config.d`, `run -- ssh` failed with "Bad owner or permissions".

**Cause.** Only the user's own id exists inside, so root's files seem to be nobody's, and `ssh` checks those that it includes.

**Fix.** They are covered with the user's own copies. So is all that `/etc/ssh/ssh_config` and those files include, wherever it is.

**Left.** Only paths that root alone controls are followed. A program inside can write `~/.ssh/config` or leave a link, and its next start would then copy in a hidden file, such as `/etc/hostname`.
So `test_ssh_accepts_a_file_of_roots_that_only_the_users_settings_include` is expected to fail.

**Test.** `test_run_hides_machine.py::test_ssh_accepts_the_machines_settings`, and the two tests after it.
