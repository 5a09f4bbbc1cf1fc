# A client's full disk stops every lookup under `run`

**Found by** a model tester.

**How it showed.** `run -- curl` said "Could not resolve host" after 96 s, while SOCKS worked and `status` was healthy.

**Cause.** `AddressNumbers::take` gives no number until it has written a file. `BorrowedNumbers` asks again for ever, and the name server holds the question with no SERVFAIL.

**Fix.** `run` asks again only while no client answers. If the client refuses, or is silent for 20 s, the questions that wait get SERVFAIL. The finder's `curl` now fails in 0.1 s, and `run` logs the cause.

**Not done.** The lookup still fails, so the finder's script, which wants the page, exits 1. A number that is not on disk could be given again after a restart, and lead a program's stale address to another service.

**Test.** `test_run_hangs.py::test_a_lookup_ends_in_half_a_minute_while_the_clients_disk_is_full`.
