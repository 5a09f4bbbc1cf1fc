# On Windows, the bytes before a reset were lost, and delivery rested on a guess

**Found by** a model tester who read the code against other projects' reports. Nothing here has run on Windows.

**How it showed.** Windows is reported to discard a reader's unread bytes at a reset, where Linux hands them over first. Our reset left once the bytes were acknowledged, and `selftest` ignored how many came.
Under wine, which cannot say what is on its way, a reader that paused 20 ms after each read got all of 3 MiB before a reset in 0 of 20 downloads, through SOCKS and a forward.

**Cause.** One answer, `delivery`, stood both for "it has arrived" and for "a reset discards nothing".

**Fix.** `Socket::is_sending` is the second. On Windows it holds while the reader's window is shut, and then for four times the longest that this reader has kept us waiting, from 2 s to 2 minutes (`ReaderPace`). That gave 20 of 20.

**What stays.** An ordinary user cannot see another program's unread bytes, and the window on loopback moves in steps of 64 kB. So a reader that pauses for longer, with its window open, loses its last bytes. It still gets the reset.
To wait until the window is back at its widest was not taken: if Windows narrows it, the reset would never leave.

**Delivery.** Microsoft does not say whether `BytesOut` counts repeated bytes. If it does, a stream was called delivered early. Where the two readings differ, `has_more_to_send` now goes by the window: with room in it and nothing in flight, TCP holds nothing back.
`selftest` looks again after 3 s of a shut window, when probes have been sent.

**Half-closed connections.** Older releases end one after two or five minutes. Nothing can replace the FIN, and such an end is an error on both sides, so only a check was added: `selftest --long`.

**A shared port.** Windows repeats a refused dial for 2 s, in which another user could take the port of a client that has stopped. A door now cancels its dials when its client goes. This has no test, since Linux and wine refuse at once.

**Cost.** On Windows, a reset that follows bytes comes at least 2 s after them.

**Test.** `test_windows.py::test_a_reset_leaves_the_reader_time_for_the_bytes_before_it`, which fails on 0.5.0, the `selftest`, `ReaderPace.*` and `SendCounts.*`.
