# A sleeping host was called reachable

**Found by** a model tester.

**How it showed.** `service list` and the library's status said `reachable` while visits failed.

**Cause.** Only the daemon's `status` corrected for sleep.

**Fix.** Sleep is a trouble of the origin, and so of each service. Every report reads it from there.

**Test.** `test_sleeping_daemons_do_nothing_and_work_again_once_woken`.
