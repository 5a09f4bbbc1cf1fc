# A client's full disk stops every lookup under `run`

**Found by** a model tester.

**How it showed.** `run -- curl` said "Could not resolve host" after 96 s, while SOCKS worked and `status` was healthy.

**Cause, as read.** `AddressNumbers::take` gives no number until it has written a file. `BorrowedNumbers` asks again for ever, and the name server holds the question with no SERVFAIL.

**Open.** No attempt has been made yet.

**Test.** `test_open_run_hangs.py::test_a_lookup_ends_in_half_a_minute_while_the_clients_disk_is_full` is expected to fail.
