# The newsroom guide left out steps of a failover and a restore

**Found by** a model tester.

**How it showed.** After a failover `ssh` refused the standby. nginx could not start after it was killed. The list of what to back up lacked the drop's files and sshd's keys, nothing said how to restore, and `install` failed on a new machine for want of `keys/`.

**Cause.** The guide's test ran on one machine, with one sshd and no restore.

**Fix.** The guide has those steps, and a drop-in that removes nginx's old socket. The package makes `keys/`. A key that differs from the noted address is refused with the address that it would serve, and no word of a new one. A standby logs no warning of new guards.

Another model tester walked the guide with the package under systemd. It never restarted sshd and did not back up its settings, so the private service's host key was shown on every address. Nor did it say that a drill takes real tips. Both are now there.

**Test.** `test_guide_newsroom.py` kills nginx and runs the drop-in's command, and `test_restore_advice.py` has the two messages. The other steps are prose, and no test runs them.
