# Standing by hides that a host's signing keys have run out

**Found by** a model tester.

**How it showed.** Keys were renewed only on the standby. Once that served, the first host said only that another host had the same key.

**Cause, as read.** `Service::trouble` tests for standing by before the keys, and a trouble hides the warning.

**Open.** No attempt has been made yet.

**Test.** `test_open_expired_keys.py::test_a_host_whose_standby_serves_says_that_its_keys_have_run_out` is expected to fail.
