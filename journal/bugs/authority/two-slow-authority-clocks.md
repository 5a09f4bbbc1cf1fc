# Two slow clocks of four set the network's time

**Found by** the model tester for the directory.

**How it showed.** After a stall, entries carried the slow time. New clients looked in the wrong period, and
relays blamed their own clocks.

**Cause.** The time is the lower median, and an authority objected only to a time ahead of its clock.

**Fix.** It also prevotes against a time over 60 s behind, unless a quorum has backed that value in an earlier
round. The roster then stalls, as promised, and `status` says why.

**Considered, and wrong guesses.** With no exception for backed values, authorities that were locked before an
outage of a minute could never decide.

**Cost.** An authority whose clock is over 60 s fast no longer votes.

**Test.** `test_council.py::test_two_slow_clocks_do_not_set_the_networks_time`.
