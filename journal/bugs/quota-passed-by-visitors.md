# A busy seat passed its monthly quota

**Found by** the model tester for the core.

**How it showed.** A relay with `--quota 60GB` was a seat of a service with 40 first visits a second. It sent 10 kB/s and received 52 to 74,
which is about three times its quota.

**Cause,** by reading. The quota becomes a limit on sending, on the premise that a relay receives as much as it sends. A seat is sent requests
faster than it may answer them, and nothing paces what comes in.

**Tried.** Charging the limit on sending with whatever is received beyond what is sent. In two runs of the test the seat carried 30 and 46 kB/s, in place of 77 and 155,
where the quota allows 22. That is still too much, and a stranger could so silence a guard, so it was not kept.

**Reading more slowly** fails too:
pings wait behind requests, so that neighbours close its links.

Nor would it hold in a large network, where each of thousands of middles has room in its own socket for a request. Only the senders can stop those bytes.
So a relay must count both directions against the month, and leave the roster when they are spent.

**Fix.** It now does. It keeps a count for each day, and stops when today and the 31 days before reach 99% of the quota. A sliding window needs no setting for the day on which
the provider's month begins. It returns with a day's share free, so it comes and goes once a day at most.

**Cost.** Whoever sends a relay the unused part of its quota takes it off the network, and if it is a guard, its users go to their standbys. The old steady rate used the whole quota, so for a
busy guard that would have cost nothing. The rate is now 27% lower, and keeps a fifth back: 100 GB of a quota of 500. Visitors cannot spend that through circuits, where a relay gives credit only
for what it has sent on. Under 80 GB the least rate, 10 kB/s, eats into that fifth. Headers are estimated, and packets to a closed port are not counted.

**Test.** `QuotaTest.*` checks every window of 70 days. `test_slow_relays.py::test_a_busy_seat_keeps_to_its_quota` used to scale ten seconds up to a month, which no cure but pacing could pass. It now starts
a seat near the end of its quota, under the same load, and requires that not a byte more is carried, even after a crash.
