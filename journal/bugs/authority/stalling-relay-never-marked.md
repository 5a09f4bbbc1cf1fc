# A relay that kept stalling could go unmarked for good

**Found by** a model, from a failing test.

**How it showed.** Two simulations of late marks began to fail when unrelated changes moved their seed. With 0.5.0 they failed on 3 and 5 seeds of 16. On most of those the relay was never marked.

**Cause.** A relay that woke from a stall could send two beats at once. The first raised its score, and the second, being prompt, lowered it before any report was made.

**Fix.** A score that has been full within the last 2 s counts as full. The test of marked pins then passed on 24 seeds of 24, unchanged.

**What failed.** At first a beat within 100 ms of the last lowered no score. Another model tester showed that a queue on a guard's line, which a visitor can cause, bunches its beats, and so decided whether it was marked. Scores now follow only from the order of beats, as before.

**What was left.** On 4 seeds of 24 a client still sent an introduction to a marked point. That was [another bug](../client/marked-point-gets-a-hedge.md).

**Test.** `LateRelaysTest.ASecondBeatAtTheEndOfEachStallHidesNothing`, and `BeatsThatAQueueHasBunchedMarkNoGuard` for the first form.
