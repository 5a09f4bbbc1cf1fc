# `reload` swapped good signing keys for ones that started tomorrow

**Found by** the model tester for use in the field.

**How it showed.** The vault's clock was a day fast. `reload` exited 0, and 78 s later the service was
`not_found`.

**Cause.** Any keys for the right address were taken.

**Fix.** A reload is refused if the keys in use work now and the new ones do not. The guide says to keep the
old file until the reload has succeeded.

**Cost.** None. A start has no other keys to prefer, and only warns.

**Test.** `test_host_settings.py::test_a_reload_takes_new_signing_keys_only_if_they_work_now`.
