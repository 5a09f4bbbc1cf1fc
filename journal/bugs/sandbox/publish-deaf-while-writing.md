# A published server that wrote steadily did not hear its visitor

**Found by** a model tester who tried the fixes.

**How it showed.** A server behind `run --publish` wrote every 0.2 to 0.5 ms. Its visitor's next byte waited for up to 14 s.

**Cause.** A published port [looks for more bytes by a timer](publish-queue-gives-receipts.md). Each write set that timer
to 1 ms again, so it fired only after a pause that long.

**Fix.** A write only ever brings the timer forward.

**Cost.** None.

**Test.** `test_published_ports.py::test_a_published_server_that_writes_steadily_hears_its_visitor`.
