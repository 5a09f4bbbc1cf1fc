# A reload did not renew an added service's signing keys

**Found by** the model tester for the operator's tools.

**How it showed.** `reload` exited 0, and the keys still ran out in two days.

**Cause.** That of [reload-skips-added-clients](reload-skips-added-clients.md).

**Fix.** The same.

**Cost.** None.

**Test.** `test_host_settings.py::test_a_reload_takes_new_signing_keys_only_if_they_work_now`.
