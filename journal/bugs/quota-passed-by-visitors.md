# A busy seat passed its monthly quota

**Open.**

**Found by** the model tester for the core.

**How it showed.** A relay with `--quota 60GB` was a seat of a service with 40 first visits a second. It sent 10 kB/s and received 52 to 74,
which is about three times its quota.

**Cause,** by reading. The quota becomes a limit on sending, on the premise that a relay receives as much as it sends. A seat is sent requests
faster than it may answer them, and nothing paces what comes in.

**Tried.** Charging the limit on sending with whatever is received beyond what is sent. In two runs of the test the seat carried 30 and 46 kB/s, in place of 77 and 155,
where the quota allows 22. That is still too much, and a stranger could so silence a guard, so it was not kept.

**What a fix needs.** The relay must read more slowly too, and
then pings wait behind requests, so that neighbours close its links.

Nor would it hold in a large network, where each of thousands of middles has room in its own socket for a request. Only the senders can stop those bytes.
So a relay must count both directions against the month, and leave the roster when they are spent. That needs stored accounts, and was not built.

**Test.** `test_slow_relays.py::test_a_busy_seat_keeps_to_its_quota`, which is expected to fail.
