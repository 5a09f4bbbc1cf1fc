# A fetch gave an expired descriptor after a blackout

**Found by** a model tester's [outside check](../../outside-check-0.5.0.md). It is open.

**How it showed.** Every machine lost power for 10 to 20 s. Just as the authorities came back, a restarted client twice fetched a dead
service's descriptor that had expired 16 and 20 s before. A second later the same fetch gave `not_found`.

**Cause, by the specification.** Expiry goes by network time, which after a restart goes on from the stored time until the next entry.
The client and all the seats were behind by the time that they had been off. That client's wall clock was wrong, but the test shows the same with a right one.

**Harm.** The descriptor was its service's last, so nothing newer is hidden. Only `expires` in the answer is in the past.

**Why it stays.** The only other witness is the wall clock, and one that is fast would then discard descriptors that are still owed.

**Test.** `test_a_fetch_gives_nothing_expired_after_a_blackout`, which is expected to fail.
