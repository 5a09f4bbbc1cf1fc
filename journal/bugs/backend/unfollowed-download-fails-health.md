# A download that the probe cannot see fails the health check

**Found by** a model tester.

**How it showed.** A server with one worker listened on two hosted ports, of which one had `health`. A steady download from the other made the host unwell in 6 s, and its standby took over. So did a download that was running when a `reload` added `health`.

**Cause, as read.** `HealthProbe::judge_silence` looks only at the use of its own address, and `PortHealth::follow` follows no connection that is made while its address has no probe.

**Open.** No attempt has been made yet.

**Test.** `test_open_health.py::test_a_download_from_a_second_port_fails_no_health_check` and `test_open_health.py::test_a_download_fails_no_health_check_that_a_reload_adds` are expected to fail.
