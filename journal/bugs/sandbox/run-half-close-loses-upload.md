# `run` lost an upload's tail if the backend half-closed

**Found by** a model tester for clients.

**How it showed.** The backend got 78 to 199 of 200 kB and a reset, and `run` exited 0.

**Cause.** `run` left once its door's socket had the bytes. The service's end crosses a door as data, which
met the closed socket and reset the stream.

**Fix.** `run` [stays until the receipt](run-gives-up-silently.md).

**Cost.** The same.

**Test.** `test_run_waiting.py::test_a_backend_that_half_closes_gets_all_that_run_sent`.
