# A replaced process that was silent for some seconds lost its streams

**Found by** two model testers. 0.4.0 has it too.

**How it showed.** After `--replace`, the old process was stopped for 22 s, and its streams were reset 13 s in. A host in place keeps them. Three frozen relays did the same once, with both processes well.

**Cause.** The successor drops a leaving run from the descriptor at its first silent check. A visitor who seeks to resume then sees only a later run of that host, takes that for a crash, and gives up.

**Tried.** With [a patch](paused-drain-loses-streams.patch) to 29aef343, a session that has been sent Drain draws no such conclusion. A tester's script then lost none of 4 streams, against all 4 without it, and the test below passes.
A model tester found that streams then outlasted pauses of 22 to 38 s. It was undone, since it broke two things:
- Where a download at full speed outlasted `--drain`, with no fault, 7 streams of 8 were reset after 45 s, and not 10. By reading, the close waits behind the data, and the process exits first.
- A host that was once frozen has sent Drain too, so [an earlier bug](../replica/dismissed-stream-hangs-after-restart.md) came back, and its test failed.

**Why that failed.** Drain says nothing of whether the process still runs, and cannot be taken back.

**Fix.** The visitor goes by what was seen. A process that has sent a WayBack may live beside its successor, and one that serves again takes that back.
Its points tell a pause from an exit: they call a paused host silent, and one that has exited withdrawn. So the later run ends the session only if no point has the old one's circuit, 7 s into a visit.
A point closes the circuit of a host that has been silent for 30 s, so once a visit has timed out on silence, only the session's own 45 s end it.

With pauses of 15 and 40 s, 0.4.1 reset 4 streams of 4, and this none. It waits for no voted start, since it only ends a loss.

**Cost.** If a draining process is killed, its streams were reset after 15 s, against 12 s, in one run of each. If its machine vanishes, that can take the whole 45 s.
Four downloads that outlasted `--drain` were reset at once by both, so that run did not show the lost close.

**Tests.** `test_replaced_process.py::test_a_process_that_drains_keeps_its_streams_through_a_pause`, `Instances.ALaterRunEndsAResumeWithOneThatDrainsOnlyOnceItsCircuitsStayClosed`.
