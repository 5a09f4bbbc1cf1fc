# Inside `run`, a half-closed connection died after a quiet minute

**Found by** a model tester for clients.

**How it showed.** A program sent a request and half-closed. The answer came 70 s later, and was lost: the program hung for ever.
A program's close, that long after the service's end, never reached the backend.

**Cause.** `run` redirects connections with NAT, and the kernel forgets a half-closed one after 60 s, and any after five days.

**Fix.** The enclosure remembers each for five days in every such state, and `run` probes a quiet one every eight hours.

**Considered.** Probing every 20 s would need no settings. But a probe finds that a program has closed and gone, which would put a time limit on its upload.

**Cost.** None.

**Test.** `test_run_waiting.py::test_a_half_closed_connection_inside_run_outlasts_a_quiet_minute`.
