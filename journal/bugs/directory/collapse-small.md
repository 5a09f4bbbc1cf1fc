# The collapse after a cut

**Nearly gone, and open.** From 45 s after the return, `collapse-small` serves every visit in three real runs of three, and on fifteen fresh seeds of sixteen.
The other serves 98.8%. While the network is full, about one visit in 5,000 is still told that a live service is `offline`.

**Found by** the run at full size ([scale](../../scale.md#the-whole-target)), and in its small form by the model tester for overload.

**How it showed.** 80 relays and 1,500 clients on ten machines, each of which can send 750 packets a second, where calm traffic is 350 to 420.
After a cut of one machine no visit was served. The simulation fell over even before the cut, at a burst of roster entries to clients.

**Causes, and what was changed.** With no limit on packets, the cut cost 350,000 more, where 30,000 are spare in each 10 s. Few were for a visit
that could succeed. Once the lines were full, each refusal and each late answer made more.

| Cause | Change |
|---|---|
| Each entry went to every client at once | Rests are 20 s from 80 relays on, and news waits a random part of one |
| 9,000 unused stems, a third of which broke and were built again, and again at the return | A client in a large network keeps one of each colour, and replaces it at leisure |
| Hosts mended every point, and audited every seat, within seconds | A quiet service's first point is mended at once, and the rest within 5 minutes, behind a calm guard |
| Whatever was refused took another stem: 2,900 in 10 s, against 300 in calm | [Its guard's](../relay/later-hop-pauses-client.md) refusal pauses all of a client's circuits of that colour, and it builds no stock meanwhile |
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

With those, real runs still served 94 to 98% from 90 s. One machine stayed full, though few packets were resent by then, so TCP's backoff was not the cause.
Counting each host's circuits in the simulation showed that upkeep kept it so.

| Cause | Change |
|---|---|
| The host that returned audited every seat of each of its 80 services at once: about 900 circuits, against 100 for the points that they lacked | Twenty services audit at once, and the rest within 5 minutes. So does the audit that follows a lost connection |
| A point at a relay that was marked down was replaced at once. Each such service needed a new descriptor, though the relay was soon back | A quiet service's spare point waits 100 s for its relay |
| Every pong that was 200 ms late brought another ping, into the same queue | It takes 1 s, except on a new link |
| `offline`: a guard knew a host by its 48 channels. One that had just changed guard had few, so it was refused 31 times in 32, and had services with no point for up to a minute | A host's circuits say that they are a host's. Its guard could already tell, by how it follows the roster |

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
| With the third table's first change: real processes, three runs | | 100, 100, 100 | |
| With all but its second: simulated, seeds 21 to 35 and 41 to 56 | | **95.2, 95.6, 96.8, 98.4, 98.4**; 99.0 to 100 on the other 26 | |
| With all: `collapse-small`, simulated, seeds 61 to 76, which had not been run before | | **98.8** on seed 73; 100 on the rest | |
| The same, real processes, three runs side by side on eight cores of a loaded machine | 94, 91, 91 | 100, 100, 100 | |
| The same, `collapse`, simulated, seeds 1 to 3 | 100, 100, 99.99 | 100, 100, 100 | 0, 0, 0 |
| The same, `collapse`, real processes, three runs, each alone on eight cores | 100, 100, 100 | 100, 100, 100 | 0, 0, 0 |
| Two more that shared those cores and were starved, at a load average of 129 | 99.5, 99.0 | 100, 100 | 0, 0 |

Most visits that fail get `overloaded`. At 216a2dd about one in 500 got `offline` for a live host, and one real run had 20. With only the audits spread, one had 40.
Now seeds 61 to 76 have 7 in 32,700, and the three real runs have none.

On idle networks with long, lossy or slow links, every visit is served on six seeds, and the median wait is within 2% of what it was.
With links that are both long and lossy it was 9% longer on those seeds, and 0.3% on twelve others before the change to points.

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
- Mending at once for services with a visit every 30 s, and three times as many urgent dials: both clearly worse. Repairs in a full network cost more than they save.
- No hedges, admitting a link for 3 s, and refusing middles from 75 ms of lag: no clear gain.
- Holding every TCP acknowledgement for 40 ms. In the simulation that helped about as much as ending the audits. Linux forgets the option after each pause, and it would touch every link, so it was not built.

Differences of under a point between versions are within the noise of seeds, so no single change in the second table is proven alone.

**What is left.** Until the last machine has room, clients whose guard is on it are refused nearly every time. During the cut about 60% of visits are served.
A host that has lost all its points needs some seconds for each few services, and until then no client can tell them from dead ones.
On seed 1 of `collapse`, earlier versions lost an owed fetch when the machine that returned stayed full. Its new links learn that queue as their quickest round trip,
so its relays see no lag. That has not been seen since, and nothing was aimed at it.
The sparing rules go by the number of relays, so a network of under 48 with as many clients for each is not covered.

**Cost.** From about 50 relays on, a client's hedge may have to build its stem, and a frozen guard is left up to 2 s later. A quiet service may have one
working point for 5 minutes, and visits that cannot ride meanwhile take four round trips more. A dead neighbour is found 0.2 s later.
A peer that comes back while it is being dialled may be found up to 8 s later. A relay takes 3 s to measure a new lag.
Behind a strained guard a visit's retries are 1.5 s apart, and mostly keep their vanguard. A rival's descriptor can go unnoticed for 15 minutes after an absence of under 10 s.
After a longer one, [each service makes a cheap check at once](large-host-returns-beside-rival.md). A spare point whose relay has gone for good is replaced 100 s later.
After one pong that was under 1 s late, a silent peer is found up to 1 s later.

**Test.** `test_past_capacity.py::test_a_network_short_of_packets_recovers_from_a_cut` runs the worst seed. It demands 90% of the late visits, and is expected to miss 99%.
`test_a_host_that_returns_to_a_large_network_spreads_its_audits`, `PointSetTest.InALargeNetworkASparePointWaitsAWhileForItsRelay`,
`LinksTest.APongThatOnlyQueuedBringsNoFurtherPing`, `WaitingRoomTest.AFullNetworkDoesNotShutOutAHostThatHasFewCircuits`,
`RefusalTest.AGuardsRefusalPausesAllOfAClientsCircuits`, `RefusalTest.InALargeNetworkAClientKeepsOneAndEvenThatWaits`,
`VisitTest.OneThatIsStillBeingRefusedGivesUpEarly`, `VisitTest.OneThatAPointHoldsIsNotGivenUpForRefusals`, `VisitTest.UnderStrainItTriesEachPointInItsTimeBeforeItLooksAgain`,
`RideTest.TheTryAfterARideKeepsItsTrunk`, `GuardWatchTest.ASilentStandbyIsNotDialledAgainOnceAnEarlierGuardAnswers`, `WaitingRoomTest.OneThatHasRefusedForLagTellsItsUsersOfAQueue`,
`PointSetTest.InALargeNetworkOnlyTheFirstPointIsMendedAtOnce` and `LinksTest.ADialThatFollowsASilenceIsGivenLonger` show single rules.
