# A vote that had failed was cast at the next start

**Found by** a model tester for disks and upgrades.

**How it showed.** The sync of the state folder failed under `vote bar`. The command exited 1 and nothing was waiting. After a restart the relay was barred.

**Cause.** The new list had already taken the old one's place on the disk, and only a later review would have put that right.

**Fix.** The old list is written back before the command is answered, as for [a failed `allow`](../acl/failed-allow-lets-in.md).

**What no order of writes cures.** If that write fails too, and the authority stops before a later one works, the new list can be on the disk.
Some write must put the vote in force, and the disk can take that one, report a failure, and refuse all others. The same holds for `allow`.

**The cure, in 0.4.0.** That case is no longer called a failure, which a script takes to mean that nothing changed. Its error is `unknown`, for `vote` and `allow`.
`--withdraw` now writes the list even when the vote is not in memory, so it settles the matter once the disk works. A first write of the unchanged list, as a probe, was weighed.
It would have passed the old test, whose disk fails from the start, and left a disk that fails between the two writes as it was.

**The fix, in 0.4.1.** The undoing failed because it wrote the old list anew. The new list now takes its place by an exchange of names, so the old file is still there, and synced, and a rename brings it back.
So it is for `allow`. A revocation is never undone.

**What is left.** The error is still `unknown`, since a power cut can lose that rename, and a disk that hangs or turns read-only does not make it. A file system that cannot exchange names, such as NFS, does as before.

**Test.** `test_failed_writes.py::test_a_vote_that_failed_is_not_cast_by_a_restart`. These fail without the fix: `::test_a_vote_that_could_not_be_written_back_is_not_cast_by_a_restart`, which is 0.3.0's expected failure,
and `test_client_lists.py::test_an_allow_that_cannot_be_written_back_is_not_in_the_list`.
