# Stray results, and how far each was traced

**Found by** the rig and by model testers. None of these led to a change. The rig's figures are from one more run of `promises` with seed 77, on five shared cores.
That run was void, since the rig fell up to 6.5 s behind.

| Result | What we found |
|---|---|
| A backend's stream was reset after 63 s | It showed again. The stream fell silent at 534 s, so its reset was due at 592 s. The rig had that host frozen from 587 to 597 s, and the reset came as it woke. The promise excepts a frozen daemon, and the rule `always_told` does not |
| Two introductions had no outcome | It showed again, in the scene `kill`. In the account that we read, none of the three had reached a point. The flood tool waits on one circuit for 12 s, where a visit starts another. An outcome is owed only once a point has the introduction |
| A frozen host's error took 17 s | That log was not kept. We froze a host twice within a minute, and the second error took 20 s: its points had marked it as slow. That is a likely cause, and is not shown to be the one |
| 19 streams stood for up to 170 s behind relays of 150 to 500 kB/s | Those that we read were all one client's. Such a relay then [gave bulk nothing](../link/limited-relay-starves-transfers.md), which is the likely cause. With 18 uploads and 4 visits a second through a guard of 150 kB/s, the longest pause in 100 s was 34 s after the first fix, and 23 s with 0.4.0. So we did not reproduce it |
| A flood through a guard of 1 MB/s seemed to cost a host its points | The flood tool counts every miss but plain silence as `gone`, even that of a slow host. It counted 2,411 in a run in which the host listed the same points throughout |
| A visit that waits for a pass is not woken when its trunk ends | By reading, `Trunk::end` wakes it. But a trunk that retires just then, and carries no circuit, is freed with its waiters. That visit is `overloaded` at 7.5 s. We did not reproduce it |

## Needless visits behind a slow guard

A session takes 0.75 s of silence for a broken path, and a guard of 300 kB/s with 30 downloads delays it for longer. For 220 connections, clients made 555 and 795 visits.
With a least patience of 4 s they made 272 and 288, and fewer were `busy`: 2 and 8, against 17 and 25. The downloads gained little.
We did not keep that, since every stream would then stand 3 s longer when a relay freezes. `Resume.AQueueCanPassForABrokenPath` is expected to fail.

## A clock that steps just after an entry

[Such a relay](../directory/clock-step-counted-twice.md) still takes a new incarnation and catches up. To spare it would be unsafe where signed time has itself fallen, as after a recovery entry,
since the relay may then have erased live descriptors. A cure must tell the two apart, across restarts. None was built.

## Traced since

Two results that were seen once each are now [a crowd that moved a guard](../guard/sudden-crowd-moves-guard.md) and [a client that swamped its guard](../guard/client-swamps-a-full-guard.md).
