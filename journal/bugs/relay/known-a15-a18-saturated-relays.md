# Partly open: introductions and honest visitors when relays are saturated

**Found by** the flood runs on real processes ([admission](../../admission.md)). These are a15 to a18 of the known faults. All that follows is
from the simulation, with 24 relays, one host and 20 s of load. The table is from before the fixes. The rig's cases need 12 to 32 cores, and were not run again.

| Case | Runs | Honest visits | The flood |
|---|---|---|---|
| Relays at 32 and at 16 Mbit/s; 550 to 700 introductions a second were sent | 1 each | All 996 served | At 16, 620 of 10,944 had no outcome in 14 s |
| Relays at 8 Mbit/s; 400 a second | 4 | 49 to 73% served. The rest were `busy`, or up to 12% `no_quorum`, `overloaded` or `timeout` | 7 to 26% had no outcome in 14 s. The longest from a point's reply was 11.7 s |
| Relays on a fiftieth of a core; 200 a second | 2 | 375 of 389 served, the rest `busy` | 5 had no outcome |
| Relays at 16 Mbit/s; a crowd of 300 visits a second, no flood (a16) | 1 | 2,425 served, 1,875 `busy`, nothing else | |
| A third of the relays killed in a flood (a18) | 6 | All served | None silent; the longest from a point was 2.6 s |

No honest visit was `offline` or `not_found`. a16 and a18 did not reproduce, but a16 was seen at over ten times this rate, and a seed does not fix whether the host's guard dies.

**Fixed: two answers.** At 5 s a point says busy for a host that has not answered. The client kept its rendezvous for a paid retry, so the host's join could still
greet it. That busy is now marked `overdue`, and the client closes the rendezvous. It costs such a visitor a new rendezvous and an unpaid first try.

**Open: no answer, and starved visitors.** There are two causes.

- [One busy link took all of a relay's bandwidth](../link/known-a11-fetches-under-load.md). That is fixed: links take turns.
- The flood's circuits fill the queues between relays before any point can turn them away, and past the guard nobody can tell them from a visitor's.

**Tried.** A guard gave each link a window for forks, which shrank when most were answered late. It [took distance for congestion](../network/fork-window-far-relays.md), and was removed.

| Relays at 4 Mbit/s; 200 a second from 8 clients; seeds 1 to 9 | Seeds on which every honest visit was served | Silent introductions |
|---|---|---|
| Before (seed 1) | None: 76 of 120 | 281 |
| With turns, as now | 5 of 9; the worst served 108 of 124 | 64 to 686, and 489 on seed 1 |
| With turns, by a tool that ended tries early | 4 of 9; the worst served 115 of 124 | 0 to 16 |
| With the window too, by that tool | 9 of 9 | None |

**A wrong measure.** That tool ended a try at 8.5 s as `overloaded`, as a visit does, if no point held it and the guard was refusing. This hid nearly all the silence:
on seed 1 it counted 4 silent tries and 669 overloaded. Given their 12 s again, 489 are silent, of which 129 had reached a point. So turns helped
honest visitors, and did not lessen the silence. *Unheard* keeps its own count, apart from *gone*.

**Considered, and not done.** To pass refusals back from relay to relay, each slowing its busiest neighbour. A stranger with one relay could then slow any guard's
link to any vanguard for a few cells, and watch a host for it.

**Tried for 0.4.1.** A guard refused the forks of a link with 48 or more channels, while its link to the vanguard that they name was behind by more than a limit. These are sums over seeds 1 to 4 of the two tests below.

| Limit | Honest visits served, of 468, from 8 clients | Silent introductions | From 100 clients | Silent |
|---|---|---|---|---|
| None | 464 | 1,354 | 427 | 3,080 |
| 100 ms | 445 | 1,482 | 426 | 3,093 |
| 500 ms | 445 | 1,373 | 430 | 3,039 |

It served fewer and answered no more, and was not kept. We infer that it refuses the host's joins too, since a host's link is as busy as a flooder's.

**Open: a flood over many links.** From 100 clients, through relays at 2 Mbit/s, 80 to 87% of honest visits were served on three seeds, and the rest were `busy` or `overloaded`.
The window did not help there. A guard cannot tell such links from visitors, so only a price at the guard would.

**Test.** `IntroducerTest.BusyIsFinalIfTheHostMayYetJoin`. In `test_past_capacity.py`, `test_a_flood_that_fills_the_relays_leaves_nobody_unanswered_or_starved`
and `test_a_flood_from_many_clients_starves_nobody` require that none is answered twice, and are expected to fail on the rest.
