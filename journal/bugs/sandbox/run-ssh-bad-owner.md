# `ssh` refused the machine's settings inside an ordinary user's `run`

**Found by** a model tester for clients.

**How it showed.** With any file in `/etc/ssh/ssh_config.d`, `run -- ssh` failed with "Bad owner or permissions".

**Cause.** Only the user's own id exists inside, so root's files seem to be nobody's, and `ssh` checks those that it includes.

**Fix.** They are covered with the user's own copies. So is all that `/etc/ssh/ssh_config` and those files include, wherever it is.

**The user's own settings.** 0.4.1 followed only paths that root alone controls, since a program inside can write `~/.ssh/config` or leave a link, and its next start would copy in a hidden file.
Now it matters not who names a file. Each is covered at its canonical path, with its own text, and only if that path is outside `/run`, `/proc` and `/sys`, has no substitute, and opens with no link. So a copy shows nothing that the program could not read.

**Cost.** A setting that links into `/run` is now missing inside, like all else there.

**Test.** `test_run_hides_machine.py::test_ssh_accepts_the_machines_settings`, and the four tests after it.
