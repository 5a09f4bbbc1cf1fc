# Seats that moved together stopped an arc from acknowledging

**Found by** a model tester who tried the fixes.

**How it showed.** Three of five seats restarted on new ports. All were healthy and complete, and every
publish ended in `no_quorum`. 0.2.0 acknowledges.

**Cause.** It is the price of [known-a5](known-a5.md). A relay that is named at a new address may be a copy,
so it is unproven, and only k proven seats can change that.

**Fix.** A relay that stops cleanly stores a farewell, which a copy of a running relay cannot have. If the roster still
names that incarnation, the next takes over its naming, and stays proven. Of two copies of a stopped relay only the first
can do so. The farewell is in the descriptor store, so it never travels without the data that it vouches for.

**What is left.** Seats that crash and go to another machine, or bring only their keys, show nothing. If k do so and move, the other seats and the authorities see
just what they would if the k originals were running behind a partition, with a client. That client is owed its fetch, so
no later revision can be acknowledged. The simulation now excuses a publish only where one of the arc's own seats was displaced with no farewell.

**Cost.** One write at each stop, for which it waits at most 3 s. A description has a new field, and an entry a new change.

**Test.** `test_seats.py::test_an_arc_whose_seats_move_to_new_ports_goes_on_acknowledging`, `RunsTwice.RelaysThatStopCleanly*`,
`RunsTwice.OnlyTheFirstCopy*`, `Simulation.KeepsThePromisesAsRelaysStopAndMove`. `RunsTwice.AnArcCanStopAcknowledging*` shows what is left, and is expected to fail.

**In 0.4.0.** What was left is cured by [quorums that share k seats](../../wider-quorums.md), where a move is only a restart:
`RunsTwice.EverySeatMayCrashAndMoveAtOnce`.
