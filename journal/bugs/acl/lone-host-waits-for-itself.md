# A lone host's `revoke` waited for its own earlier run

**Found by** a model tester.

**How it showed.** After a stop, `chown -R` and a start, every `revoke` exited 1 with `unconfirmed`.

**Cause.** A host's number follows its folder's times, so that a copy on another machine is another host. The descriptor still lists the earlier number.

**Fix.** `host-mark` keeps the time of change that was first seen, for as long as the file has the same inode and time of birth. So no id changes at the upgrade, and a copy is still another host.

**Left.** A folder that is moved to another disk is a copy, as far as anything can tell. So is one that gets a `chmod` on a file system with no times of birth.

**Rejected.** The record could hold the host's earlier numbers. A copied folder would then not wait for its original, and `revoke` would succeed falsely.

**Test.** `test_a_lone_host_revokes_after_its_folder_was_given_another_mode`.
