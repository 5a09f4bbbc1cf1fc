# A client with `--until-unused` stopped on top of an upload

**Found by** a model tester for clients.

**How it showed.** `run` and the client both exited 0, and the backend got 612 kB of a megabyte.

**Cause.** `run` left once its door's socket had the bytes, and the client stopped with its last door.

**Fix.** `run` [stays until the receipt](run-gives-up-silently.md), and so the client does.

**Cost.** The same.

**Test.** `test_run_waiting.py::test_a_backend_that_half_closes_gets_all_that_run_sent`.
