# An upload made `restart` fail

**Found by** a model tester.

**How it showed.** While a backend's only worker read an upload, `restart` exited 1: the new process found the backend hung.

**Cause.** The new process cannot see the old one's streams.

**Fix.** The old process [says which backends its visitors occupy](../daemon/restart-hides-hung-backend.md). For those, a check that it had passed counts as passed. A bad answer or a refused dial counts as before.

**Limits.** 0.4.0 says neither.

**Test.** `test_health.py::test_an_upload_to_the_only_worker_stops_no_replacement`.
