# A log that nobody read stopped the library's nodes

**Found by** a model tester, by reading.

**How it showed.** With `lh_log_to` on a full pipe, a node that had a warning to give never became ready.

**Cause.** The node's loop wrote each line, and waited for room.

**Fix.** A line is dropped unless the descriptor has room.

**Considered.** The daemons' writer has a thread and a queue, and would lose the last lines when the application exits. `O_NONBLOCK` would change the application's own descriptor too.

**What stays.** Another writer can take the last room between the look and the write.

**Test.** `test_library.py::test_a_log_that_nobody_reads_stops_no_node`.
