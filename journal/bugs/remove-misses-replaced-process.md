# A removal, and `sleep`, missed a replaced process

**Found by** a model tester.

**How it showed.** After a restart, `service remove` left a stream open for the whole drain, and a later `revoke` missed it. After `sleep` the host went on sending.

**Cause.** Neither was passed on.

**Fix.** A removal ends the service there, and a change of network is passed on. `sleep` stops the process: one that slept too would never end if its successor died.

**Test.** `test_replaced_process.py::test_a_removal_or_sleep_ends_the_streams_of_a_replaced_process` failed without the fix.
