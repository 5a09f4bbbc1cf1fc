# A client's full disk stops every lookup under `run`

**Found by** a model tester.

**How it showed.** `run -- curl` said "Could not resolve host" after 96 s, while SOCKS worked and `status` was healthy.

**Cause.** `AddressNumbers::take` gives no number until it has written a file. `BorrowedNumbers` asks again for ever, and the name server holds the question with no SERVFAIL.

**Fix.** `run` asks again only while no client answers. If the client refuses, or is silent for 20 s, the questions that wait get SERVFAIL. The finder's `curl` now fails in 0.1 s, and `run` logs the cause.

**The lookup itself** was mended later. A number that is not on disk could be given again after a restart, and lead a program's stale address to another service. But a full disk still takes a new or changed name of an empty file, so the count is then kept in one, `address-numbers-COUNT`. A start goes on from the later of the two.
If that fails too, as on a read-only disk, `status` says so, and each `status` tries the disk again.

**Later.** The copy that was left behind [could repeat numbers](../client/old-label-repeats-addresses.md).

**Test.** In `test_made_up_addresses.py`, `test_a_full_disk_stops_no_lookup_and_repeats_no_address` and `test_a_client_that_cannot_store_a_number_is_unhealthy_until_it_can`, which failed without the fix.
`test_run_hangs.py::test_a_lookup_ends_in_half_a_minute_if_the_client_cannot_store_its_count` used a full disk for its failure, and now puts a folder in the file's place.
