# One transfer over a thin line made its visitor's other connections time out

**Found by** the model tester for streams.

**How it showed.** At 256 kbit/s a second connection got `timeout` after 35 s, while a stranger connected in 2
s.

**Cause.** Nothing bounded the data in flight but the streams' windows, of 1,088 KiB each. That is 43 s in the
relays' queues, and an Open waits behind it.

**Fix.** `SendWindow` holds a session to what its path delivers in a round trip and 2 s. The first window
leaves before anything can be timed, so a call that has waited 29 s on a live session is told `busy`.

**Considered, and wrong guesses.** A smaller first window would cost every page of a megabyte a round trip,
and a thinner line would defeat it again. A new session for a call that waits would let a service force
circuits.

**It came back, 3 times in 218.** With BBR on links, the thin line delivers nothing for seconds at a time: 0.9, 1.7 and over 8 s
in the run that we traced. The session then tries to resume, the points find the host slow, and a call that is 20 s old took that
visit's `timeout`, though the host had spoken 7 s before. Now a call waits while its session's circuit stands, has lately stalled and gone on,
and was heard within 20 s. After that, 1 run in 300 failed, at 29 s. There the host had left its guard and lost its points.
That first form also said `busy` on a sign of life 20 s old, which a review caught. It now takes one of 6 s, as promised.

**Cost.** A session's first transfer can still hold up its other streams for one window. After a pause of over
2 s in a large transfer, the window takes a round trip or two to grow again.

**Test.** `Windows.ATransferKeepsOnlySecondsQueuedAheadOfAThinLine` and
`test_fair_shares.py::test_an_upload_over_a_thin_line_leaves_its_visitor_an_answer`.
