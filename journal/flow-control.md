# Credit on each hop, or one window from end to end

## The problem

A relay's memory must be bounded whatever its peers do, and a sender must find the rate of a path of
seven links without drowning its slowest relay. Tor keeps one window between the two ends, steered by
delay. The other way is credit between neighbours, where a queue pushes back one hop at a time.

## The comparison

Commit 4f7f288 has the window, and the next commit takes it out. It follows TCP Vegas: it starts at 64
cells, doubles each round trip until the delay shows about 93 in queues, and then keeps between 93 and
124 there. Every 16th record is acknowledged. The hops' credit is too large to matter. It was not tuned.

The cases are those of `bench/everyday/measure`, at load averages of 80 to 185. `mixed` ran with seeds 1
to 3, and the others once. The last column is credit that starts at 256 cells in place of 64.

| | Credit | Window | Credit from 256 |
|---|---|---|---|
| Upload of 1 MiB, connected to answer (s) | 0.57 | 1.80 | 0.47 |
| Upload of 50 MiB (MB/s) | 26.8 | 6.0 | 29.6 |
| A whole page (s) | 1.94 | 2.83 | 1.76 |
| `mixed`: visits among downloads, p50 (s) | 1.30, 1.27, 1.01 | 1.34, 1.23, 1.04 | 1.29, 1.26, 1.00 |
| p99 | 2.10, 2.15, 1.58 | 2.57, 2.03, 1.56 | 2.12, 2.19, 1.69 |
| 512 KiB, p50 | 6.0, 4.8, 3.9 | 6.3, 5.7, 5.5 | 6.2, 6.0, 5.4 |
| 4 MiB, p50 | 32, 42, 26 | 32, 37, 29 | 35, 34, 37 |
| Most queued at one relay (MiB) | 1.3, 2.3, 2.2 | 1.0, 1.3, 1.0 | 1.4, 1.8, 2.8 |
| Downloads of 180 that timed out | 0 | 1 | 0 |

## Why credit

Both double each round trip, but a hop's is 50 ms and the path's is 350 ms. Most transfers end while the
window is still growing, so that factor of seven decides. Where the relays' bandwidth is the limit the two
are alike, because the relay's own fair queue shares it out, and lets quiet circuits go first.

The window's one gain is shorter queues, about half. But they are short only while both ends are honest,
and a relay would still need some bound of its own. With credit that bound is the mechanism itself.

A larger first credit saves 0.1 s on anything over 256 KiB. We kept 64, since the goal for a MiB is met
and the seven hops together would let a whole MiB pile up in front of a slow phone, with the session's other
streams behind it. That cost is reasoned; the rig has no slow clients.

## The constants of credit and sending

This is the detail behind [protocol/link.md](../docs/protocol/link.md), as it stood shortly before 0.4.0.

After the handshake each side sends frames: one byte that counts the cells (1 to 16), then those
cells and a *trailer* of 48 bytes as one Noise transport message. The first frame of each write has at most four
cells, so that it arrives whole within TCP's first window.

A frame's trailer, and the body of a notices cell, hold pairs of `u32`, up to the first pair of zeros.
A trailer takes effect after its frame's cells. A notices cell is sent only for over six notices, or when no other cell is leaving.
Two kinds wait for a frame: an origin's end of a channel, for 20 ms; and a grant to a slow sender that has
two more batches in hand, until the next grant.

A relay grants credit for a circuit's cells as they leave on its other side, so cells in flight and
in its queue never exceed a *window*. It grants in batches of a 32nd of the window, and at least 16;
at the largest window, less than a quarter of it is granted no more often than every 4 ms.
The window stays between 32 and 4,096 cells:

| The circuit's queue is | The window |
|---|---|
| Under a quarter of the window | Grows by the cells granted, which doubles it each round trip |
| Over half of it, or the node's queues take half their room | Shrinks by half the cells granted |

The last cells of channels that have ended go first, and then any notices cell. Then come *quiet* channels, which keep to 100 cells a second with bursts of 32
and empty their queue within each 32 cells, and then bulk ones. Each kind takes turns cell by cell, and bulk gets at least one cell in eight.
A host's circuits to its introduction points go before other quiet channels.
A quiet channel keeps its turn while its next cell has waited 50 ms. Under a bandwidth limit the quiet
channels of every link go first, link by link in turn, for up to seven eighths of it. Links then share the rest equally, bulk
first.

One write holds what the link has lately carried in 50 ms, from 16 to 256 cells, and the kernel is
given half as much to keep unsent. So on a thin line little stands where a quiet cell cannot pass it.

A proxy or a transport would take everything into its own buffers. So a node that dials through one, and a bridge, keep a window
of 16 to 16,384 cells in flight on that link, starting at 64. A ping follows each eighth of it, and at least 8 cells. Its pong
moves the window by half of the cells that it covers: up if it is under 100 ms later than the quickest, and down if over 200 ms.
With the window at its least, a pong's time replaces the quickest. Notices and last cells do not wait for the window.
