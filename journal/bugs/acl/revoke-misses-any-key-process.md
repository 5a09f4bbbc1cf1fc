# `revoke` missed a replaced process that was not private

**Found by** a model tester.

**How it showed.** After a `restart` from `any-key` to private, `revoke` exited 0, and the client's stream went on for the whole drain. On 0.4.0 it had ended.

**Cause.** The old process admits clients by no list. It confirmed the revocation, and did not enforce it.

**Fix.** A service that turns private, by the restart or by a reload after it, ends in the replaced processes, [as one with later keys does](revoke-misses-process-with-earlier-keys.md).

**What failed.** Removing the service at once. Nobody had heard that it was leaving, so `revoke` waited for its answer and exited 1. Its sessions now end at once, and it is removed when it has handed over, within 5 s.

**Limits.** Allowed clients' streams there are reset too. The old process is told with `leave`, up to 5 s after the new one takes requests; `restart` returns no sooner. A replaced process of 0.4.0 [is stopped instead](revoke-misses-draining-040-process.md).

**Test.** `test_replaced_process.py::test_a_revocation_binds_a_process_that_was_not_private`.
