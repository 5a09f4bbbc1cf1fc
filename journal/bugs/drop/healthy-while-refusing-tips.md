# A drop that refused every tip was healthy

**Found by** a model tester.

**How it showed.** With under 256 MiB free, or its inbox moved away, every tip got 507 or 500 while `status --check` exited 0.

**Cause.** The daemon's probe tried only a small write to the state folder, which the inbox's reserve kept from ever failing.

**Fix.** The same probe also opens the inbox, and asks the upload's own rule whether a message would fit. It writes nothing there.

**Test.** `test_tips.py::test_a_drop_that_can_take_no_tip_is_unhealthy`, which failed without the fix.
