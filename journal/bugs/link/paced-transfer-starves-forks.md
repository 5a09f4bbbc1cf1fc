# Another client's transfer starved a guard's forks

**Found by** a model tester, on real processes. It was new since 0.4.1.

**How it showed.** Every relay had `--bandwidth 160kB/s`. One client had four transfers, and another with the same guard made a small visit each second. Of those, 99 in 722 ended as `overloaded`, against 5 in 745 with 0.4.1.

**Cause.** Forks go on the rate that *brief* cells leave, since a transfer gives way. A cell counted as brief if its channel had nothing else queued. But a transfer that an earlier hop paces has no queue at the guard, so all of it counted, and nothing was spare.

**Fix.** Past its first 16 cells, a channel's cell is brief only after a pause of a third of a second.

| Visits that failed | Before | After |
|---|---|---|
| Beside four transfers | 99 of 722 | 11 of 716 |
| The same, with clients and host of 0.4.1 | 101 of 456 | 20 of 445 |
| Beside one upload | 49 of 131 | 0 of 238 |

Those ran on a machine with a load of 70 to 110. Side by side later, with origins of 0.4.1, none of 720 failed on these relays and none of 711 on those of 0.4.1. In nine simulated floods, 97.1% of honest visits were served, against 97.2%.

**Test.** `LinksTest.ATransferThatNeverQueuesHereIsNotBrief`.
