# `run` unset `HOST`, whatever it held

**Found by** a model tester for clients.

**How it showed.** `HOST=ADDRESS lanternhouse run -- ./backup.sh` ran the script with no `HOST`. No document said so.

**Cause.** Some shells put the machine's name there.

**Fix.** A `.lantern` address stays, and so do `localhost` and the loopback and wildcard addresses. The servers guide says so. Comparing with the machine's name would pass on
one that it had at login, or an address of its own.

**Cost.** None.

**Test.** `test_run.py::test_host_is_passed_on_only_if_it_names_no_machine`.
