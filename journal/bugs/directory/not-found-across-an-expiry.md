# A fetch said `not_found` of a service that always had an acknowledged descriptor

**Found by** a model tester who read the histories of `storm`. A test confirmed it.

**How it showed.** A fetch ran for 8 s while every node restarted. The new period's descriptor was acknowledged 0.8 s before the old one's expired, and the fetch then said `not_found`.

**Cause.** The new period's search had ended empty at the start. The old period's had no quorum, and was left out at its expiry. The two answers were never true at the same time.

**Fix.** When a lookup leaves out an expired period, it searches again each period that it had found empty.

**Cost.** One more round of requests for a lookup that is still waiting at an expiry.

**Test.** `Lookup.AndThenLooksAgainInTheNewOne`.
