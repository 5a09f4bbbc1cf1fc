# `restart` let a revoked client back in

**Found by** a model tester.

**How it showed.** A service was added with `--key` on two hosts. A client was revoked and allowed again on one, and after a restart of the other reached that too.

**Cause.** The control socket kept a second list for its successor, which only a local `revoke` changed. `"key": null` made it keep one for a stored service too.

**Fix.** That list is gone. The successor gets the service's own list and record.

**Test.** `test_revocations.py::test_a_restart_hands_over_the_clients_that_a_service_with_a_given_key_has_now`.
