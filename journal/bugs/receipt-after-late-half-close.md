# A backend that half-closes late earns a receipt for input that it never read

**Found by** a model tester who tried the fixes.

**How it showed.** Python's `socketserver` turned a connection away after 4 s, unread. `run` and `connect`
exited 0, also behind `--publish`. After 0.5 s, or with a plain Unix backend, both exit 1.

**Cause.** A visitor's end is [held back for only 2 s](end-held-for-unread-bytes.md). Once both ends have been
sent, TCP answers a close with no reset, so the host cannot tell dropped bytes from read ones.

**Open.** No fix has been tried. Refusing a receipt for bytes that were last seen unread would also refuse it
to a backend that reads them and closes between two looks.

**Test.** `test_delivery.py::test_connect_fails_if_a_backend_half_closes_late_and_reads_nothing`, expected to fail.
