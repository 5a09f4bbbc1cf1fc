# The collapse after a cut

**Eased, and open.** No run collapses as a whole. `collapse-small` misses 99% at 45 s on three seeds of sixteen, and in three real runs of three. On seed 1 of `collapse`, in some versions, the machine that returns stays full, and an owed fetch fails.

**Found by** the run at full size ([scale](../scale.md#the-whole-target)), and in its small form by the model tester for overload.

**How it showed.** 80 relays and 1,500 clients on ten machines, each of which can send 750 packets a second, where calm traffic is 350 to 420.
After a cut of one machine no visit was served. The simulation fell over even before the cut, at a burst of roster entries to clients.

**Causes, and what was changed.** With no limit on packets, the cut cost 350,000 more, where 30,000 are spare in each 10 s. Few were for a visit
that could succeed. Once the lines were full, each refusal and each late answer made more.

| Cause | Change |
|---|---|
| Each entry went to every client at once | Rests are 20 s from 80 relays on, and news waits a random part of one |
| 9,000 unused stems, a third of which broke and were built again, and again at the return | A client in a large network keeps one of each colour, and replaces it at leisure |
| Hosts mended every point, and audited every seat, within seconds | A quiet service's first point is mended at once, and the rest within 5 minutes, behind a calm guard |
| Whatever was refused took another stem: 2,900 in 10 s, against 300 in calm | [Its guard's](later-hop-pauses-client.md) refusal pauses all of a client's circuits of that colour, and it builds no stock meanwhile |
| Refused visits tried for 30 s, so hundreds were always under way | They fail as `overloaded` from 8.5 s |
| Many clients saw no lag on their own link, and hedged | A guard that refuses for lag says so in its echoes. Asking every seat counts as a hedge |
| Live guards were left for standbys, with all their circuits | In a large network a guard gets 2 s more |
| Pings and echoes were a tenth of all packets | A link waits 1 s before its ping, and fewer of both are sent under lag |
| A dial had 4 s for two round trips, and was begun again for ever | One that follows a silence gets 15 s, unless the node hears nobody at all |

A full network also refuses first hops from 20 ms of lag, in place of 40, and a visit rides in its lookup under strain too, which is cheaper.

With only those, `collapse-small` served 81 to 100% from 90 s, by seed and version, and `collapse` lost an owed fetch on seed 1. Counting each retry by its reason showed more.

| Cause | Change |
|---|---|
| The lost fetch: its guard was on the machine that returned, whose queue stood at 5 s for the whole fetch. That machine's sockets were still resending on links that had been given up, and its clients dialled all six of their guards | A silent link is closed with a reset. A failed standby is not dialled again once an earlier guard answers |
| Under strain a visit took 2.7 stems, each with a new trunk | The try after a ride, and three in four under strain, fork from the last trunk |
| Each second setback began another lookup, and each slow lookup followed the roster for 12 s | Under strain it looks again only when every point has failed. The roster is followed for slowness only if a hedge is allowed, and only while the trouble lasts: going on used up the one refresh of the next generation, and a fetch failed (`Outages.AFetchFollowsOneRestartAfterAnother`) |
| Three quick attempts; all seats asked after 3 s; reserves sent behind the middle's own queue | One quick attempt; 6 s; the reserves wait four lags more |
| Under lag every fork had an echo, and a relay pinged six times a second | Both rules are gone |
| Two rides in five failed for minutes, since seats' points were mended last | A popular service mends them within about a minute |
| Audits after a short absence were up to 6% of all packets | They are spread over three times as long |
| Visits that a point already held were given up at 8.5 s | They go on |

**Results.**

| Scenario | Served in the whole run, % | From 45 s after the return, % | Owed fetches that failed |
|---|---|---|---|
| `collapse-small` at first, simulated, seeds 1 and 2 | 0.6, 0.1 | 2, 0 | |
| `collapse-small`, simulated, seeds 1 to 8 | 81 on average | 99.6, 99.8, 100, 100, 100, 100, **98.3**, 100 | |
| `collapse-small`, real processes, two runs of an earlier version on seven cores of a loaded machine | 88, 87 | 100, **98.1** | |
| `collapse` at first, simulated, seed 1 | 71 | 97 | 16 of 680 |
| `collapse`, simulated, seeds 1 to 3 | 98.7, 100, 100 | **91**, 100, 100 | **1** of 648, 0, 0 |
| With the other fixes (b38609d): `collapse-small`, simulated, seeds 1 to 16 | 79 on average over the first eight | **97.0, 97.8, 98.6** on seeds 7, 13, 15; 99.2 to 100 on the rest | |
| The same, `collapse`, seeds 1 to 3 | 99.8, 100, 100 | 100, 100, 100 | 0, 0, 0 |
| At 216a2dd: `collapse-small`, real processes, three runs side by side on eight cores each | | **93.8, 98.4, 94.7** | |

Nothing in between was aimed at seed 1 of `collapse`, so its pass may be chance. `collapse` was not run on real processes.

Most visits that fail get `overloaded`. About one in 500 gets `offline`, for a live host that has had no working point for 10 s or more. Letting hosts dial five times as often did not change that. One real run at 216a2dd had 20.

A version that lengthened a client's pauses between tries of a failed guard kept one that restarts every 50 s from ending its seclusion, in 34 runs of 200. The old pauses are back.

**Tried, and not kept.**

- The unreleased design with slots at the guard, one retry policy and lazy repair. It served 14 to 16% of `collapse-small` on three seeds.
  It did serve 99.9% of `collapse`, on one seed, with no owed fetch lost.
- Admitting a link for 5 s at its guard, with no refusals further on. Nothing then protected a machine of visible relays, and it was no better.
- No shared window: nothing is served, even when nearly all visits are refused.
- Fewer attempts for a visit, late ends of circuits, and a longer wait for a ride: no gain on `collapse-small`.
- Telling a guard's users of a queue whenever its neighbours refuse. It gained about a point. But a stranger could set it off at any guard with a few cells, and watch whether a host stops hedging.
- Pacing the host that returns. The trace showed that it was already slow: under 25 requests a second on seed 1.
- Longer queues before refusals, no refusals at middles, and visits that try for 17 s: all worse. Mending every seat's point early, and a relay's lag that ignores its own machine: no better.

Differences of under a point between versions are within the noise of seeds, so no single change in the second table is proven alone.

**What is left.** On seed 1 of `collapse` the machine that returns is offered about all that it can send. If its queue passes a second or so, every peer's TCP resends, and
it must acknowledge each copy. Its new links learn that queue as their quickest round trip, so its relays see no lag and refuse almost nothing. Whether it tips is near chance:
three drafts with the reset served 100, 100 and 99% of that seed's last 10 s and lost no fetch, and this version 91%, where the one before the second table served 99%.
Try next to spread the return of clients to a guard that had failed, and to keep them on their standby while it answers late.

In `collapse-small`, until the last machine has room, clients whose guard is on it are refused nearly every time. Repairs and failed rides keep the network near its limit until about 100 s.
The sparing rules go by the number of relays, so a network of under 48 with as many clients for each is not covered.

**Cost.** From about 50 relays on, a client's hedge may have to build its stem, and a frozen guard is left up to 2 s later. A quiet service may have one
working point for 5 minutes, and visits that cannot ride meanwhile take four round trips more. A dead neighbour is found 0.2 s later.
A peer that comes back while it is being dialled may be found up to 8 s later. A relay takes 3 s to measure a new lag.
Behind a strained guard a visit's retries are 1.5 s apart, and mostly keep their vanguard. A rival's descriptor can go unnoticed for 15 minutes after an absence of under 10 s.

**Test.** `test_past_capacity.py::test_a_network_short_of_packets_recovers_from_a_cut` runs the worst seed. It demands 80% of the late visits, and is expected to miss 99%.
`RefusalTest.AGuardsRefusalPausesAllOfAClientsCircuits`, `RefusalTest.InALargeNetworkAClientKeepsOneAndEvenThatWaits`,
`VisitTest.OneThatIsStillBeingRefusedGivesUpEarly`, `VisitTest.OneThatAPointHoldsIsNotGivenUpForRefusals`, `VisitTest.UnderStrainItTriesEachPointInItsTimeBeforeItLooksAgain`,
`RideTest.TheTryAfterARideKeepsItsTrunk`, `GuardWatchTest.ASilentStandbyIsNotDialledAgainOnceAnEarlierGuardAnswers`, `WaitingRoomTest.OneThatHasRefusedForLagTellsItsUsersOfAQueue`,
`PointSetTest.InALargeNetworkOnlyTheFirstPointIsMendedAtOnce` and `LinksTest.ADialThatFollowsASilenceIsGivenLonger` show single rules.
