# A vote that had failed was cast at the next start

**Found by** a model tester for disks and upgrades.

**How it showed.** The sync of the state folder failed under `vote bar`. The command exited 1 and nothing was waiting. After a restart the relay was barred.

**Cause.** The new list had already taken the old one's place on the disk, and only a later review would have put that right.

**Fix.** The old list is written back before the command is answered, as for [a failed `allow`](failed-allow-lets-in.md).

**Still open.** If that write fails too, and the authority stops before a later one works, the new list can be on the disk. The error says so.
No order of writes cures it: some write must put the vote in force, and the disk can take that one, report a failure, and refuse all others.
By a reading, the same holds for `allow`.

**Test.** `test_failed_writes.py::test_a_vote_that_failed_is_not_cast_by_a_restart`. Expected to fail: `::test_a_vote_that_could_not_be_written_back_is_not_cast_by_a_restart`.
