# `share` and `receive` logged no trouble

**Found by** the model tester for use in the field.

**How it showed.** Started with no network, they logged only "started", though `status` knew the cause.

**Cause.** Each command had to ask for its troubles to be logged. These two, clients and bridges did not.

**Fix.** `Daemon` logs the trouble in `status` by default.

**Cost.** Clients and bridges now log warnings too.

**Test.** `test_share.py::test_a_start_with_the_network_down_is_logged`.
