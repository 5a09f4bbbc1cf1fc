# Open: a visit to a dead host costs 18 good ones

**Found by** the model tester for busy networks.

**How it showed.** 355 kB against 22, in 18 attempts and 8 lookups.

**Cause.** Each of three points is asked every 2 s for 10 s, each time with a new rendezvous and a new hybrid
handshake, and a quorum is asked as often.

**Fix.** Not attempted. Asking less often makes visits slower to find a host that has moved to another guard,
and `offline` rest on older news. The way on is to keep the rendezvous after "gone", and to ask points with
something smaller than a hello.

**Cost.** None.

**Test.** `test_verdicts.py::test_a_visit_to_a_dead_host_costs_at_most_five_good_ones`, which is expected to
fail.
