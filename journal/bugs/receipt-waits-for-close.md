# Open: `connect` and `run` wait for a late backend to close its socket

**Found by** a model tester who tried the fixes.

**How it showed.** A busy backend came to a request after 3 s, read all of it, answered, ended its direction and kept the socket. `connect` and `run` had the whole answer, and were still waiting after 100 s.
It is new with [the fix to late half-closes](receipt-after-late-half-close.md), whose bug was worse: exit 0 with the input lost.

**Cause.** Once both ends have been sent, the kernel no longer lists the backend's socket. Until its close, nothing shows whether it was read.

**Considered.** A time limit has to end in failure, since success could be false. That would fail a backend that is only slow to read. No fix has been built.

**Test.** `test_delivery.py::test_connect_ends_though_a_late_backend_keeps_its_socket`, expected to fail.
