# Open: a replaced process that is silent for some seconds loses its streams

**Found by** two model testers. 0.4.0 has it too.

**How it showed.** After `--replace`, the old process was stopped for 22 s, and its streams were reset 13 s in. A host in place keeps them. Three frozen relays did the same once, with both processes well.

**Cause.** The successor drops a leaving run from the descriptor at its first silent check. A visitor who seeks to resume then sees only a later run of that host, takes that for a crash, and gives up.

**Tried.** With [a patch](paused-drain-loses-streams.patch) to 29aef343, a session that has been sent Drain draws no such conclusion. A tester's script then lost none of 4 streams, against all 4 without it, and the test below passes.
Its cost, by reading: if a draining process is killed, its visitors are reset only after 45 s.
It is not in 0.4.1. It was ready too late for the tests of hand-overs and the simulations, or for a tester to try it.

**Test.** `test_replaced_process.py::test_a_process_that_drains_keeps_its_streams_through_a_pause`, expected to fail.
