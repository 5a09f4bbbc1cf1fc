# The newsroom guide left out steps of a failover and a restore

**Found by** a model tester.

**How it showed.** After a failover `ssh` refused the standby. nginx could not start after it was killed. The list of what to back up lacked the drop's files and sshd's keys, nothing said how to restore, and `install` failed on a new machine for want of `keys/`.

**Cause.** The guide's test ran on one machine, with one sshd and no restore.

**Fix.** The guide has those steps, and a drop-in that removes nginx's old socket. The package makes `keys/`. **Still open:** a backup that is unpacked over a drop which has started once gets misleading advice, and a standby that is set up by the guide warns of new guards.

**Test.** `test_guide_newsroom.py` kills nginx and runs the drop-in's command. The other steps are prose, and no test runs them.
For what is left, `test_open_restore_advice.py::test_a_drop_that_is_given_its_backup_is_not_told_of_a_new_address` and `test_open_restore_advice.py::test_a_standby_is_not_told_to_restore_another_hosts_guards` are expected to fail.
