# A removal, and `sleep`, missed a replaced process

**Found by** a model tester.

**How it showed.** After a restart, `service remove` left a stream open for the whole drain, and a later `revoke` missed it. After `sleep` the host went on sending.

**Cause.** Neither was passed on.

**Fix.** A removal ends the service there, and `sleep`, `wake` and a change of network are passed on. A sleeping process ends if its successor dies.

**What failed.** At first `sleep` stopped the process. A model tester saw a sleep of 1 s reset its streams.

**Test.** `test_replaced_process.py::test_a_removal_ends_the_streams_of_a_replaced_process` and the test after it failed without the fix.
