# One alert was missing, and one fired for the wrong reason

**Found by** a model tester, by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| No alert fired for a guard past its quota | It stays healthy on purpose, and only `status` said more | `relay_past_quota`, and an alert for it | `test_a_guard_past_its_quota_says_so_in_its_metrics` |
| `arcs_without_quorum` counted arcs whose seats had full disks | It used the test for a repair's sources, which must also store. Such seats still answer a fetch | It asks only whether they are sure. Each such relay is itself unhealthy | `Rules.SeatsThatCannotStoreStillCountTowardsAFetch` |
