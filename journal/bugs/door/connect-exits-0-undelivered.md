# `connect` exited 0 though the backend never got its input

**Found by** the model tester for connectors.

**How it showed.** A backend 2 ms away had closed before the input came, and `connect` exited 0, 15 times of
15. A stalled backend got 130 of 300 kB.

**Cause.** The host sent its Receipt when `write` returned, and looked for a reset at once. Only loopback
gives one that soon.

**Fix.** `Socket::delivery` asks the kernel what is still unacknowledged (`SIOCOUTQ`), and the Receipt waits
for that. If the backend is on the same machine it also waits until the bytes are read, which the socket
diagnostics show. The end is passed on only then: once both directions have ended, TCP has no way left to
report a loss.

**Considered, and wrong guesses.** The kernel has no event for an acknowledgement, so it is polled, from 1 ms
to every 250 ms. The end counts as one byte in that queue, and a peer that closed long ago answers it with a
reset, so one byte owed after a reset is no loss. A backend on another machine that acknowledges the input and
then dies unread cannot be seen.

**Cost.** A stream with a receipt ends one round trip to the backend later, and at least 1 ms. It holds its
file until then.

**Test.** `test_receipts.py::test_connect_waits_until_the_backend_has_its_input`,
`test_connect_fails_if_a_local_backend_leaves_its_input_unread`, and
`SocketPipe.BytesAreDeliveredOnlyWhenTheOtherSystemHasThem`.
