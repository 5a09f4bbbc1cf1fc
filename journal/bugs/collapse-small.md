# The collapse after a cut

**Eased, and open.** `collapse-small` now recovers, though not on every seed within 45 s. `collapse` recovers in the simulation.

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

**Results of a first version,** in which hellos still rode in lookups. Real processes were run once, on six cores. These runs had longer pauses for a follower whose sources have all failed. Those kept a client that
restarts often from ending its seclusion, so they are as before. Seeds 1, 2 and 7 of `collapse-small` then served 99.0, 99.2 and 90.4% from 90 s.

| `collapse-small` | Served, % | From 90 s, % |
|---|---|---|
| Before: simulation, seeds 1 and 2 | 0.6, 0.1 | 2, 0 |
| Simulation, seeds 1 to 8 | 62 to 82 | 100 on five; 99.6, **97.7, 90.8** |
| Real processes | 81 | 100 |

| `collapse`, simulation | Served, % | Worst 10 s, % | Last 10 s, % | Owed fetches that failed |
|---|---|---|---|---|
| Before, seed 1 | 71 | 14 | 97 | 16 of 680 |
| Seed 1 | 97.8 | 79 | **79, and falling** | **1** of 654 |
| Seed 2 | 99.95 | 98 | 100 | 0 |

That version also lengthened a client's pauses between tries of a failed guard. A client that was restarted every 50 s then asked nobody else after its
seclusion, in 34 runs of a test's 200. The test was first given more restarts, which hid that. A shorter grace for guards did not mend it, and the old
pauses did: none of 300 failed.

**Results with the old pauses,** at eaa1f68, in the simulation only.

| Scenario | Served, % | Late |
|---|---|---|
| `collapse-small`, seeds 1 to 8 | 63 to 80 | From 90 s: 89.5, 98.2, 97.3, 99.4, 99.8, 97.5, 91.9 and 100%. The goal is 99 |
| `collapse`, seeds 1 to 3 | 99.7, 99.8, 99.98 | The worst 10 s served 97, 97 and 100%. No owed fetch failed, of about 650 each |

With the two fixes that followed, to stem pools and to the follower, `collapse-small` served 98.4, 97.7, 98.2, 100, 100, 98.4, 90.6 and 100% from 90 s.

**What each is worth.** On a draft that served 99.5% from 90 s, over four seeds, with one change undone: three stems, 78%; short rests, 79%;
no word of lag in echoes, 97%; pings at 300 ms, 97%; no grace for guards, 96%. On later drafts: prompt audits, 96%; visits that try for 30 s, 88%.
Differences under 3 points are within the noise of seeds.

**Tried, and not kept.**

- The unreleased design with slots at the guard, one retry policy and lazy repair. It served 14 to 16% of `collapse-small` on three seeds.
  It did serve 99.9% of `collapse`, on one seed, with no owed fetch lost.
- Admitting a link for 5 s at its guard, with no refusals further on. Nothing then protected a machine of visible relays, and it was no better.
- No shared window: nothing is served, even when nearly all visits are refused.
- Fewer attempts for a visit, late ends of circuits, and a longer wait for a ride: no gain on `collapse-small`.

**What is left.** On seed 1 of `collapse`, in the first version, the machine that returns is offered half as much again as it can send, by its host's publishing, its relays' dials and its
clients. Its queue stays at 5 s, and visits through it are retried until other machines fill too. A draft with three quick attempts for a visit, in place of 24,
served 99% in the last 10 s with no owed fetch lost. That was one run, and it differed in other ways too. Try that first, and then pacing a host that comes back.
The sparing rules go by the number of relays, so a network of under 48 with as many clients for each is not covered.

**Cost.** From about 50 relays on, a client's hedge may have to build its stem, and a frozen guard is left up to 2 s later. A quiet service may have one
working point for 5 minutes, and visits that cannot ride meanwhile take four round trips more. A dead neighbour is found 0.2 s later.
A peer that comes back while it is being dialled may be found up to 8 s later.

**Test.** `test_past_capacity.py::test_a_network_short_of_packets_recovers_from_a_cut` demands half of the late visits, and is expected to miss 99%.
`RefusalTest.AGuardsRefusalPausesAllOfAClientsCircuits`, `RefusalTest.InALargeNetworkAClientKeepsOneAndEvenThatWaits`,
`VisitTest.OneThatIsStillBeingRefusedGivesUpEarly`, `WaitingRoomTest.OneThatHasRefusedForLagTellsItsUsersOfAQueue`,
`PointSetTest.InALargeNetworkOnlyTheFirstPointIsMendedAtOnce` and `LinksTest.ADialThatFollowsASilenceIsGivenLonger` show single rules.
