# A visit to a dead host cost 18 good ones

**Found by** the model tester for busy networks.

**How it showed.** 355 kB against 22, in 18 attempts and 8 lookups.

**Cause.** Each of three points is asked every 2 s for 10 s, each time with a new rendezvous and a new hybrid
handshake, and a quorum is asked as often.

**Tried.** Asking the points and the directories only at the start and after 9 s took 114 kB in place of 402, with 6 attempts and 3 lookups, where a good visit
took 29. We did not keep it: a host that restarts or moves to another guard would be found up to 9 s late, in place of 2, and the test allows only 5 attempts.

**Fix.** A point keeps the visitor's circuit and [tells it of any change](../../verdicts.md), so each is asked once, on one trunk and with one rendezvous. That takes 66 to 89 kB.

**Cost.** A restarted host has new tokens, so only a lookup can find it, up to 4 s late.

**What that left.** With 80 relays, a good visit took 25 kB on the client's line. One to a killed host took 105 and 110 kB, since it waited 20 s within the lease: 6 attempts and 7 lookups.
One to a frozen host took 487 kB and 31 attempts. Its points need 3 s to call it silent, and a visit hedged meanwhile. [A second round](../../verdicts.md#the-cost-of-a-silent-host) mended both.

**Test.** `LostHost.*` and `test_verdicts.py::test_a_visit_to_a_dead_host_asks_each_point_once`.
