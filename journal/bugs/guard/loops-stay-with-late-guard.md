# A host with several loops stayed with a late guard

**Found by** a model, as the price of [an earlier fix](other-colours-load-moves-pins.md).

**How it showed.** With `--loops`, a host never left a guard or vanguard that was slow but not silent.

**Cause.** No loop saw the others' load, which a visitor could have used to move it. So none made a trial.

**Fix.** Each further loop posts its links' loads on a `LoopBoard` four times a second. The first loop adds them to its own, wherever it weighs a load: against what was carried, the room, the weight, and the rate of a trial.
It alone tries pins, and the others repeat its moves, with the same end. If a post is half a second old, nothing moves.

**Not chosen.** Every loop could judge for itself. Their tests would then run together, each for the whole load, and the first to move would give the second guard a load that keeps the rest from following.

**Cost.** Each further loop wakes four times a second. Such a host never dials its third guard for a trial, since it cannot see the other loops' queues. Only the first loop's visits time the pins.

**Tests.** `SeveralLoops.LeaveALateGuardTogetherAndReturnTogether`, `AreNotMovedByALoadThatOnlyOneOfThemCarries` and `StayWithALateGuardWhileOneOfThemStandsStill`.
