# Root left a folder from which its owner's daemon could not start

**Found by** a model tester.

**How it showed.** Root ran `serve --replace` on another user's host. That user's next start could not read `version`.

**Cause.** Files are written for their owner alone, and nothing compared owners.

**Fix.** Every daemon that root starts refuses a folder whose `version` is another user's. It compares with a file that it makes itself, since FAT and NFS show root's files as another user's.

**Rejected.** The folder's own owner is no guide: a container's root often uses a mounted folder of another user.

**Test.** `test_root_does_not_take_another_users_folder`.
