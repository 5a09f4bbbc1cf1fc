# A flood that had ended went ahead of honest clients

**Found by** the rig's `flood:slow-guard`. Its honest visits did worst 10 to 15 s after the flood's last introduction: 68% were served.

**Cause.** A guard's [fork queue](../../fork-queue.md) remembers 32 asks of a source, and those that far ahead take turns. The rig's honest clients make a cold visit each second, and so are among them.
But only a new ask sent a source to the back. One that had stopped kept its place, and its whole backlog of up to 63 went first.

**Fix.** Such a source goes to the back with each fork that is passed.

**Result.** With [the other fix](backlog-called-unheard.md), honest visits served went from 90.7, 92.8 and 96.2% to 99.9, 97.7 and 98.1%, in alternate runs. The two were not run apart on real processes.

**Test.** `ForkQueueTest.AHeavySourceThatStopsAskingStillTakesTurns`.
