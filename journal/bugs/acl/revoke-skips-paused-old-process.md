# `revoke` did not wait for a replaced process that had paused

**Found by** a model tester.

**How it showed.** After a `restart`, the draining process paused for 2 s. `revoke` exited 0, and bytes written afterwards reached the backend.

**Cause.** A silent instance that is leaving, or is the host's own last run, is dropped at once. Its lease still ran.

**Fix.** `revoke` answers only once such a lease has ended. The process must then ask before it passes a byte.

**Test.** `test_revoke_outlasts_the_lease_of_a_replaced_process_that_has_paused`.
