# Open: a replaced process that is silent for some seconds loses its streams

**Found by** two model testers. 0.4.0 has it too.

**How it showed.** After `--replace`, the old process was stopped for 22 s, and its streams were reset 13 s in. A host in place keeps them. Three frozen relays did the same once, with both processes well.

**Cause.** The successor drops a leaving run from the descriptor at its first silent check. A visitor who seeks to resume then sees only a later run of that host, takes that for a crash, and gives up.

**Tried.** With [a patch](paused-drain-loses-streams.patch) to 29aef343, a session that has been sent Drain draws no such conclusion. A tester's script then lost none of 4 streams, against all 4 without it, and the test below passes.
A model tester found that streams then outlasted pauses of 22 to 38 s. It was undone, since it broke two things:
- Where a download at full speed outlasted `--drain`, with no fault, 7 streams of 8 were reset after 45 s, and not 10. By reading, the close waits behind the data, and the process exits first.
- A host that was once frozen has sent Drain too, so [an earlier bug](../replica/dismissed-stream-hangs-after-restart.md) came back, and its test failed.

**Not tried.** Asking also for a WayBack that is not empty, which should mend the second.

**Test.** `test_replaced_process.py::test_a_process_that_drains_keeps_its_streams_through_a_pause`, expected to fail.
