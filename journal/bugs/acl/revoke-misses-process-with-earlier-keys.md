# `revoke` missed a replaced process that had earlier keys

**Found by** a model tester.

**How it showed.** After a `restart` onto superseding keys, `revoke` exited 0, and the client's stream went on for the whole drain.

**Cause.** Instances of different generations do not talk to each other.

**Fix.** The two processes keep their control connection. The new one names each service that gets later keys, by the restart or by a reload after it. The old one ends that service, as a reload would, and tells any that it replaced in turn.

**Limits.** A replaced process of 0.4.0 does not know the request.

**Test.** `test_replace.py::test_later_keys_end_the_streams_of_every_replaced_process`.
