# `connect` and `run` wait for a late backend to close its socket

**Found by** a model tester who tried the fixes.

**How it showed.** A busy backend came to a request after 3 s, read all of it, answered, ended its direction and kept the socket. `connect` and `run` had the whole answer, and were still waiting after 100 s.
It is new with [the fix to late half-closes](../linux/receipt-after-late-half-close.md), whose bug was worse: exit 0 with the input lost.

**Cause.** Once both ends have been sent, the kernel no longer lists the backend's socket. Until its close, nothing shows whether it was read.

**Considered.** A time limit cannot end in success, which could be false. One that ends in failure would fail a backend that is only slow to read.

**Fix.** After 5 s out of sight the reading is [a doubt](../../confirmed-offsets.md), and both exit 121.

**Cost.** A backend that closes later than that got 0 or 1, and now gets 3.

**Test.** `test_receipts.py::test_connect_ends_though_a_late_backend_keeps_its_socket` and `test_a_published_port_passes_a_doubt_on`.
