# Many `connect` commands make an idle service `busy`

**Found by** a model tester.

**How it showed.** With 1,024 of them running, `check` said `busy` of an idle service, and `status` failed with the same. SOCKS went on working.

**Cause.** Each `connect`, `run` or `browse` holds a control connection, and `ControlServer::accept` refuses all past 1,024 as `busy`.

**Fix.** A daemon takes one control connection for every two of its files, and at least 1,024. A door takes two files of the seven eighths that streams may have, so it is told `client_full` while there is still room to ask for `status`.
A connection past the limit gets `failed`, since `busy` is a service's word.

**Test.** `test_fixed_limits.py::test_a_client_with_many_control_connections_calls_no_idle_service_busy`.
