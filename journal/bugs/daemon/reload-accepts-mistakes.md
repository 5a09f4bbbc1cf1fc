# `reload` accepted a file with which the next start failed

**Found by** the model tester for the operator's tools.

**How it showed.** A bad `drain`, `metrics`, `pin-third-hop`, `upstream-proxy` or `log-level` passed, and the
next start exited 2.

**Cause.** That of [reload-ignores-proxy](reload-ignores-proxy.md).

**Fix.** The same. `drain` is now read and applied.

**Cost.** None.

**Test.** `test_host_settings.py::test_a_reload_refuses_what_it_would_not_apply`.
