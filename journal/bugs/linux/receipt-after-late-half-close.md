# A backend that half-closes late earns a receipt for input that it never read

**Found by** a model tester who tried the fixes.

**How it showed.** Python's `socketserver` turned a connection away after 4 s, unread. `run` and `connect`
exited 0, also behind `--publish`. After 0.5 s, or with a plain Unix backend, both exit 1.

**Cause.** A visitor's end is [held back for only 2 s](../session/end-held-for-unread-bytes.md). Once both ends have been
sent, TCP answers a close with no reset, so the host cannot tell dropped bytes from read ones.

**Fix.** The kernel's notice of a destroyed socket says how much was left unread. When an end goes ahead of unread bytes, `LocalReaders` follows
the backend's socket by its cookie. The receipt comes when the socket is seen empty, or with a notice that shows nothing unread. Notices are taken only
while there is such a socket, since each close in the namespace then costs a message. A filter passes only those of the backends' ports, or a burst of other closes would crowd them out.

**Considered.** Refusing a receipt for bytes that were last seen unread would also refuse it to a busy backend that reads, answers and closes between two looks.

**Cost.** If such a late backend ends its direction before it is seen to have read, the receipt waits for its close. If the kernel drops notices just then,
the stream is reset though it may have been read.

**Test.** `test_receipts.py::test_a_late_half_close_earns_a_receipt_only_after_reading`, `test_other_closes_do_not_cost_a_late_reader_its_receipt`.
