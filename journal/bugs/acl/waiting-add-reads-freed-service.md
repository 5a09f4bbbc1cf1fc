# An `add` that timed out could read a service that was gone

**Found by** a model tester, by reading.

**Cause.** Its timer held a reference to the service, which a reload with later keys makes anew.

**Fix.** The timer finds the service by its name.

**Test.** `test_client_lists.py::test_an_add_that_waits_outlasts_a_reload_with_later_keys`, which the sanitizers check.
