# Open: before Linux 6.15, a peer that pauses and then vanishes is noticed late

**Found by** the model that wrote [the probes](../../confirmed-offsets.md#peers-that-vanish).

**Cause.** A socket with bytes queued sends no keep-alives. Its probes of a full window back off to two minutes apart, and two must go unanswered.
`TCP_RTO_MAX_MS` holds them closer, and older kernels lack it.

| Considered, and not built | Why not |
|---|---|
| Give up after one probe | One lost packet would reset a live stream, and it can still take over two minutes |
| `TCP_USER_TIMEOUT` | It also cuts a reader that has only paused |
| Write no more than the peer's window, so that keep-alives go on | No event says that a window has opened, so every such transfer would poll |

**Tried.** Recent kernels bring a probe forward to the end of `TCP_USER_TIMEOUT`. So a process might keep that end 30 s ahead, and move it every 10 s.
We tried it in a script, on Linux 7.3 without `TCP_RTO_MAX_MS`, with three connections to readers that had stopped.

| Sender | Probes answered at, s |
|---|---|
| Sets nothing | … 26, 54, 109, 218 |
| Moves the end | … 27, 50, 70, 91, 122, 150, and so on, at most 31 s apart for 330 s |
| The same, but stops moving it at 200 s, as a paused process would | Its kernel ended the connection at 222 s, though the reader was alive |

So it would keep the promise, but a pause of our own process for over 20 s would then reset live streams, which are owed 45 s. It also rests on behaviour that no manual page gives, and we ran no older kernel. It was not kept.

**Test.** `test_distant_peers.py::test_an_older_kernel_notices_a_peer_that_pauses_and_vanishes`, expected to fail. It refuses the option to the host; no older kernel was run.
