# `run` exits 0 though a last TLS 1.3 record of two bytes was never read

**Found by** a model tester who tried the fixes.

**How it showed.** A program wrote two bytes over TLS 1.3, and closed a second later with no closing alert. The service never read them. `run` exited 0.

**Cause.** The closing alert needs no receipt, and TLS 1.3 gives it the header and the length of two bytes of data.

**First fix, in part.** A program that sends the alert either closes at once, or waits for the service to speak or end. So such a record needs a receipt, unless the
program closes within 200 ms, or the service goes on to send something, or ends cleanly. That covers the tester's case.

In the other cases the two records are alike in every byte that `run` can read, and in their timing. Asking a receipt for both would fail every
`run -- psql` over TLS, since PostgreSQL hangs up with the alert unread.

**Fix.** The rules of timing are gone. Such a record that is not read is [a doubt](../../confirmed-offsets.md), and `run` exits 121.

**Cost.** `run -- psql` over TLS 1.3 exits 121, where it exited 0. So does any program whose alert meets a service that has already closed.

**Test.** `test_run_alerts.py::test_run_is_in_doubt_if_a_last_tls_record_of_two_bytes_is_left_unread`, `test_a_two_byte_record_that_is_not_read_is_in_doubt`
and `test_run_succeeds_if_a_service_reads_the_alert`.
