# An upload made `restart` fail

**Found by** a model tester.

**How it showed.** While a backend's only worker read an upload, `restart` exited 1: the new process found the backend hung.

**Cause.** The new process cannot see the old one's streams.

**Fix.** The old process lists the checks that it has passed. For those, silence does not count in the new one until the old one has ended, or a probe has been answered beside its last streams. A bad answer or a refused dial counts as before.

**Limits.** 0.4.0 sends no such list. A request that begins later, on a connection that a long `--drain` has kept open, is not seen.

**Test.** `test_health.py::test_an_upload_to_the_only_worker_stops_no_replacement`.
