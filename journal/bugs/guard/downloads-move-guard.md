# Visitors' downloads moved a host's guard

**Found by** the controls of [the rule for slow guards](../../busy-hosts.md#a-guard-that-drops-to-20-kbs), on host lines of 0.5 to 2 Mbit/s with queues of seconds.

**Cause.** A silent guard raced its standby, and the race was unfair. The guard's connection had lost packets in the full queue, and TCP was backing off from a round trip of seconds.
The standby's was new, and the line was clear just because the first had stalled. A late echo excused the guard, but a host sends one only for every eighth circuit, and none for a download.
With services of both colours, the load need not even be on that link.

| Option | Why, or why not |
|---|---|
| Keep the queue short, with the window that links through proxies have | It removes the cause on the way up, but not on the way down or at the guard, and it costs a ping for every eight cells. Not built |
| Excuse a guard while the host's other links are loaded | What one guard does would change what the other colour's sees |
| Scale the wait by TCP's round trip | Backing off has no bound, and a guard whose own line is bad would be kept. Not built |
| Always dial the guard again before leaving it | A client whose link has gone stale would keep it for 10 s, and every cut would cost a dial for each client |
| **Ask TCP for its round trip, and dial again only if that shows a queue** | TCP times every packet for nothing. A new connection has no losses behind it, so it tells a stalled link from a dead or slow guard. On a calm link nothing changes |

`StallCheck` now decides that for the rules on silence and on slowness alike, and for clients too. The link keeps its own rate, which the slow guard's watch had sampled.

| Runs in which a guard was left, simulated | Before | After |
|---|---|---|
| 0.5 Mbit/s, a queue of 2 s, a download a second for 15 s | 1 of the first 5 | 0 of 40 |
| 1 Mbit/s, 2 s, two a second for 40 s, six services | 2 of 10 | 0 of 12 |
| 2 Mbit/s, 0.25 s, and every packet lost for 1.5 to 3 s | 3 of 4 | 0 of 4 |

**Cost.** A guard that dies while its link has a short queue is left 0.7 s later: after 2.4 s in place of 1.7. Behind a long queue it is left one dial after its link's end.
That now holds for clients too, which had no such excuse. And a link that goes stale just after a queue is kept for its 10 s, since its guard answers the second dial.

**Test.** `GuardsInUse.AConnectionThatBacksOffOnALoadedLineDoesNotMoveIt`, `GuardsInUse.DownloadsThatFillALongQueueOnTheHostsLineDoNotMoveIt` and `GuardsInUse.OneThatDiesOnALoadedLineIsStillLeft`.
