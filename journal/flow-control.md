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
