# Load that one link did not carry still moved its pins

**Found by** a model tester, on real processes and with random loads in simulation. It breaks the rule that an origin's own traffic moves nothing.

**Cause.** `Failover` and `GuardWatch` counted the cells of the late guard's link alone. But both colours share the origin's line and its vanguards, and a host's loops share its guards.
Only TCP's round trip spoke for the other links, and a queue of 60 ms drops packets while it shows under 50 ms. The tests of own load ran cubic on long queues, mostly in one colour.

| Load | Before | After |
|---|---|---|
| A client uploads in bursts on 2 and 16 Mbit/s, and visits in the other colour: real clients that dial their second guard | 8 of 8 | 0 of 8 |
| A visitor uploads to a host on 2 Mbit/s: real hosts that move | 4 of 4 | 0 of 10 |
| A download fills the guard of a host with two loops: real hosts that move | 2 of 3 | 0 of 3 |
| Downloads in one colour fill a host's vanguards: simulated hosts that leave one | 5 of 6 | 0 of 6 |

**Fix.** No trial begins while any other link carries more than is usual, or than it has room for. A host with several loops makes none. Sharing their load would have needed a clock in each loop.

Of 300 random loads on thin lines, 19 then still caused a dial or a move, by losing a ping of the idle colour. So another link that is ahead of its room now also counts as a queue, when a guard is silent.

**Cost.** A guard can tell by its own delay that the other colour has a heavy load. A client that is downloading dials a standby up to 4 s later, and a host with loops stays with a late guard.

**Left.** Four of those 19 still move a pin, and one more dials a standby. Four are on full lines of 400 kbit/s with a queue of 60 ms.

**Test.** `OtherColoursLoad`. The loops have only the run above.
