# Open: `run` exits 0 though a last TLS 1.3 record of two bytes was never read

**Found by** a model tester who tried the fixes.

**How it showed.** A program wrote two bytes over TLS 1.3, and closed a second later with no closing alert. The service never read them. `run` exited 0.

**Cause.** The closing alert needs no receipt, and TLS 1.3 gives it the header and the length of two bytes of data.

**Fix, in part.** A program that sends the alert either closes at once, or waits for the service to speak or end. So such a record needs a receipt, unless the
program closes within 200 ms, or the service goes on to send something, or ends cleanly. That covers the tester's case.

**Still open.** In those other cases the two records are alike in every byte that `run` can read, and in their timing. Asking a receipt for both would fail every
`run -- psql` over TLS, since PostgreSQL hangs up with the alert unread.

**Cost.** `run` exits 1 if a program sends its alert and [gives up waiting](run-fails-after-unanswered-alert.md) for a silent service, which then resets.

**Test.** `test_delivery.py::test_a_two_byte_record_needs_a_receipt_unless_the_close_is_next`, and the expected failure `test_run_fails_if_a_last_tls_record_of_two_bytes_is_left_unread`.
