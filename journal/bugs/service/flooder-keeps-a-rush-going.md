# A flooder with one stream could close a service for 45 s

**Found by** a model developer, by reading. It is a fault of [an earlier fix](../client/new-visitors-crowd-out-resumes.md), and was not shown on real processes.

**Cause.** After a guard's loss, a host refused all new visitors while points turned hellos away and resumes kept coming. A flood gives the first, and one session that resumes every 5 s gives the second.

**Fix.** A rush has a budget. Each session from before the loss adds 16 refusals to it, once. A flood's own hellos use those up at once.

**Left.** An attacker who held many sessions before the loss can have 16 hellos refused for each.

**Test.** `ResumeRush.ASessionCountsOnceAndOnlyIfItIsFromBeforeTheLoss`. The old rule held for all of those 45 s, as its own test asserted.

**Later.** The rush and its test are gone: [resumes go first](../../resumes-first.md), and nobody is refused for them while there is room.
