# Lifting a quota stalled a relay with a slow disk

**Found by** a model tester.

**How it showed.** With syncs of 4 s, a guard was marked down after a reload that removed `quota`.

**Cause.** That destroyed the count, whose last write waits for the disk on the loop.

**Fix.** The count is kept, with no limit.

**Test.** `test_a_relay_lifts_its_quota_without_waiting_for_the_disk`.
