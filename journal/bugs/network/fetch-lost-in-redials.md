# Open: fetches fail while restarted relays dial each other

**Found by** the simulation's check of fetches: 3 of 450 in `restart-relays-packets` on seed 301, and 3 in a copy with 84 relays.

**Cause.** Not the directory. In each of them no seat had answered at all in 25 s. Of 2,666 questions that ran out of time in the smaller run, 2,038 were on a stem that still waited for a trunk.
In a third run the guard mostly answered echoes within a second meanwhile, so the wait is for the vanguard. We infer that the guard's dial to it stands in the full lines with all the others.
A client behind a strained guard makes no hedge, by design, so it tries anew only every 10 s.

**Also seen.** Each question that runs out of time condemns the courier's newest stem, even one that the question before has just started. So a fetch takes about ten stems at that moment, where one would do.
Condemning only a stem that is some seconds old should spare the network those. It is not tried, and would not save the fetch, since none of the ten was built.

**Since then** only an old stem is condemned, and a fetch [tries another every 2 s](../guard/surge-passes-guards.md). The test's network, with 1,000 packets a second, then failed no fetch on seven seeds, where three seeds had. It now has 700, where all seven fail some.

**To try.** A guard could refuse at once a vanguard to which its dial is late, so that the client turns to one that it has a link to.

**Test.** `test_past_capacity.py::test_a_fetch_outlasts_the_redials_after_a_restart_of_all_relays` is expected to fail, at 700 packets a second.
Its first case, at 1,000, now passes on all of 24 seeds, and is a plain test.
