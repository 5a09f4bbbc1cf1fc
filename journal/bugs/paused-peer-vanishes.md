# Open: before Linux 6.15, a peer that pauses and then vanishes is noticed late

**Found by** the model that wrote [the probes](../confirmed-offsets.md#peers-that-vanish).

**Cause.** A socket with bytes queued sends no keep-alives. Its probes of a full window back off to two minutes apart, and two must go unanswered.
`TCP_RTO_MAX_MS` holds them closer, and older kernels lack it.

| Considered, and not built | Why not |
|---|---|
| Give up after one probe | One lost packet would reset a live stream, and it can still take over two minutes |
| `TCP_USER_TIMEOUT` | It also cuts a reader that has only paused |
| Write no more than the peer's window, so that keep-alives go on | No event says that a window has opened, so every such transfer would poll |

**Test.** `test_distant_peers.py::test_an_older_kernel_notices_a_peer_that_pauses_and_vanishes`, expected to fail. It refuses the option to the host; no older kernel was run.
