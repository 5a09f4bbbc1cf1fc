# Origins went back to guards that kept stalling

**Found** in [a tenth of the target](../../tenth-with-slow-relays.md), where one host took 325 of 364 failures. They came in the first 40 s, and from 90 to 120 s, which is when a hold ends.

**Cause.** A stopped process answers every ping in the end, and any answer brought a guard back. With its first two guards stalling, a host changed among three every 2 s, and dropped 1,200 circuits each time.
Its patience went by the link's mean round trip, which learnt the stalls, so in the end it stayed with a guard that ran for 2% of the time.

**Fix.** A guard that a standby has outrun stays silent until three answers in a row are within 100 ms of its quickest.

These are simulated, on one seed, which was tuned on. One host has 800 services and 22 visits a second, and half of those use the two guards.

| Its first two guards run for | Before: failed of 2,135 | After |
|---|---|---|
| 3% of 4 s; 10% of 2.3 s | 48 | 0 |
| 2% of 1.45 s; 3% of 4 s | 1,036 | 2 |

**What failed.** One prompt answer for each late one, judged by the usual patience, left 1 and 1,043 failing. Twice the link's quickest failed for a link that was opened during a stall.
Letting a trial's pin be late by an eighth of the late one's delay changed no figure of `slow-relays` or `collapse-small`, and was taken out.

**Not built.** Points behind both guards would spare a host its rebuilding. But the second guard would then carry visitors' hellos in normal life, and could confirm the service without delaying the first.
So a host whose second guard is merely late still mends its points slowly, at about 20 a second: 25 visits of 3,218 failed in those 20 s, and 36 before.

**A second fault,** found by a model tester. A client that had passed over its first guard forgot that the second had failed, since an earlier guard answered. It went back to it every 15 s, and 35 to 42% of visits took 4 to 17 s. It now keeps pinging it.

**A third fault** showed when a change of timing failed the test. The fix above keeps a host away from a guard that it has left. But the patience for leaving still went by the link's mean, so after one or two late pongs it was 6.5 s, and no stall was overdue again. On 10 seeds of 30 the host stayed for good, and served nobody.

| A host's patience goes by | Seeds of 30 that served all of the first 20 s; of the next 30 s |
|---|---|
| The mean | 20; 20 |
| The quickest, once the other of its first two guards is silent and `PinLoad` rules out its own load | 22; 30 |
| The quickest, whenever `PinLoad` does | 30; 30 |
| **That, plus the queue that TCP shows** | 30; 30 |

A stopped process's kernel still acknowledges, so TCP shows no stall. A queue on a line is lateness, which must not reach the third guard. Clients served all 30 with the mean, and keep it, since in a surge they would dial more.
If its own load may be the cause, a host now allows for at least TCP's queue. On one seed a flood's queue had made it open a second connection to its guard, since the mean was of earlier, prompt pongs.

**Test.** `AnOrigin.StaysWithItsThirdGuardWhileTheFirstTwoKeepStalling`, now on eight seeds, and `DoesNotGoBackToASecondGuardThatHasFrozen`.
