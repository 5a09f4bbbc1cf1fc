# Many `connect` commands make an idle service `busy`

**Found by** a model tester.

**How it showed.** With 1,024 of them running, `check` said `busy` of an idle service, and `status` failed with the same. SOCKS went on working.

**Cause, as read.** Each `connect`, `run` or `browse` holds a control connection, and `ControlServer::accept` refuses all past 1,024 as `busy`.

**Open.** No attempt has been made yet.

**Test.** `test_open_fixed_limits.py::test_a_client_with_many_control_connections_calls_no_idle_service_busy` is expected to fail.
