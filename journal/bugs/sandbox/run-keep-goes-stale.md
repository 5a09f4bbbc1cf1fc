# A kept socket died with its daemon

**Found by** the model tester for use in the field.

**How it showed.** After a database restarted, a program under `run --keep` could never connect to it again.

**Cause.** A bind mount holds the file that was there, and not its name.

**Fix.** `PrivateMounts` keeps a way into the machine's `/run`, and mounts a kept path again when another file
is there. It follows no link on either side, since a daemon or the program could have made one.

**Cost.** The new socket appears up to a tenth of a second late.

**Test.** `test_run_hides_machine.py::test_what_is_kept_follows_its_daemon_through_a_restart`.
