# A retired address was printed as if it could be visited

**Found by** a model tester.

**How it showed.** `serve` and `service add` printed the usual line, and visits got `retired`.

**Cause.** A published retirement ends a service's trouble, which was taken for being reachable.

**Fix.** `serve` logs it and prints nothing. `add` answers with `retired`, and the command says so.

**Test.** `test_a_clients_log_does_not_name_where_a_service_has_moved`.
