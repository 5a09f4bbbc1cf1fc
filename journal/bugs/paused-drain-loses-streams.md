# A replaced process that was silent for some seconds lost its streams

**Found by** two model testers. 0.4.0 has it too.

**How it showed.** After `--replace`, the old process was stopped for 22 s, and its streams were reset 13 s in. A host in place keeps them. Three frozen relays did the same once, with both processes well.

**Cause.** The successor drops a leaving run from the descriptor at its first silent check. A visitor who seeks to resume then sees only a later run of that host, takes that for a crash, and gives up.

**Fix.** A session that has been sent Drain draws no such conclusion. A tester's script then lost none of 4 streams, against all 4 before. It waits for `fixes1`, since a point could see the longer wait.

**Cost.** If a draining process is killed, its visitors are reset only after their 45 s.
A model tester found the same with no fault, in 7 streams of 8, where a download at full speed outlasts `--drain`. That took 10 s before. By reading, the close waits behind the data, and the process exits first.
The fix stays, since that is within the promised minute and the lost streams were not. No cure for the lost close was tried.

**Tests.** `test_a_process_that_drains_keeps_its_streams_through_a_pause`, `Instances.ALaterRunEndsNoResumeWithOneThatDrains`.
