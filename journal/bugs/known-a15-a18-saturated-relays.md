# Partly open: introductions and honest visitors when relays are saturated

**Found by** the flood runs on real processes ([admission](../admission.md)). These are a15 to a18 of the known faults. All that follows is
from the simulation, with 24 relays, one host and 20 s of load. The rig's cases need 12 to 32 cores, and were not run again.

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

**Open: no answer, and starved visitors.** The time goes in the relays' queues, on the way to the point and back. The flood's circuits fill
the relays before any point can turn them away, so a price at the point cannot favour honest visitors.

**Tried.** The changes for [a slow guard](slow-guard-offline.md) shorten the queue between a point and its host, and were in all these runs. They do not reach the
other queues. That needs visits to be admitted at the clients' guards, which was not attempted here.

**Test.** `IntroducerTest.BusyIsFinalIfTheHostMayYetJoin`, and `test_past_capacity.py::test_a_flood_that_fills_the_relays_leaves_nobody_unanswered_or_starved`,
which requires that none is answered twice, and is expected to fail on the rest.
