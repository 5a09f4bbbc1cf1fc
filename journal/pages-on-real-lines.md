# Where a page's time goes on real lines

On the rig's `lines`, with 100 unequal relays in four regions and 0.3% loss, a 1 MiB page took 3.7 s where TCP's default was BBR, and 11.2 s where it was cubic.
Tor took 9.9 and 13.8 s. Most kernels have cubic. Unless it says otherwise, a figure here is one run of 60 to 150 pages on a busy machine, and each run draws new guards.

## Choosing BBR

Cubic holds about 1.22 / sqrt(0.003) = 22 segments in flight at that loss. That is 340 kB/s over 80 ms, and 135 kB/s over 200 ms, whatever the line's rate.

| Cubic is the default; nothing else changed | 1 MiB, p50 | p95 | 4 MiB, p50 |
|---|---|---|---|
| The route locks it | 10.3 s | 48.3 s | 23.6 s |
| Links ask for BBR | 3.8 s | 9.4 s | 4.1 s |

A link asks once it is connected, since a route's `congctl` overrides what was set before. The kernel lets any user choose BBR once its module is loaded,
so the package loads the module and sets no sysctl. We did not try that on Debian's own kernel: ours has BBR built in. Loopback keeps its default.

## The rest

A throwaway build logged each circuit's relays, and the time of every 32nd cell. The first byte comes at 1.5 to 1.7 s. From there:

| The path's slowest relay, and longest link | Pages | Median, s | Floor, s |
|---|---|---|---|
| 2 Mbit/s | 12 | 7.0 | 5.0, the line |
| 4 Mbit/s | 18 | 3.9 | 2.5, the line |
| 20 Mbit/s or more; up to 90 ms | 7 | 1.07 | 0.6 |
| The same; up to 150 ms | 52 | 1.56 | 0.9 |
| The same; up to 200 ms | 17 | 1.98 | 1.3 |

A page is 990 segments on each link. Most links between relays have never carried one, so TCP starts from ten, and doubles for 6.6 round trips of the longest link.
That is the floor on fast paths. It leaves out the page's 21 expected losses, each of which holds up its link for a round trip. With links of up to 150 ms, cells 32, 64, 128, 256 and 512 came at
0.20, 0.33, 0.49, 0.70 and 1.02 s. No socket option raises the first window.

**We guessed that the hops' credit was the limit,** since it starts at 64 cells and shrinks while the next link is still in slow start. It is a small part:

| Credit; median seconds on paths whose longest link is up to | 90 ms | 150 ms | 200 ms |
|---|---|---|---|
| As it is, in two runs | 1.07, 1.04 | 1.56, 1.34 | 1.98, 1.90 |
| No shrinking, and growth to 256, in the first 768 cells | 0.85 | 1.35 | 1.82 |
| The same, growing fourfold in a round trip | 1.01 | 1.29 | 1.73 |
| 256 at first | 1.03 | 1.24 | 1.71 |
| The whole page at first, and no shrinking | 1.04 | 1.32 | 1.55 |

The usable rules gain about 0.1 s, which is what two runs of one build differ by, and they put more in front of slow relays. We changed nothing.

The tail was the first two rows: 28% of pages crossed a relay of 4 Mbit/s or less, since fast relays' weights were capped. A [second circuit](second-circuit.md) by itself took the p95 from 9.4 to 6.9 s.
With weights uncapped too, and the slowest relays no longer drawn, the p50 was 3.2 s and the p95 6.0 s. [Five seeds beside Tor](earlier-figures.md#real-lines-beside-tor) agree.

The first byte's p99 follows how late the rig's switch runs: 3.0 s at 0.44 ms, 3.7 to 5.4 s at 0.6 to 1.2 ms, and 7.3 s at 1.6 ms.

## With cubic and nothing else

We beat Tor at the median, and lose at the p95 on three seeds of five. In each run that we broke down by host, the slowest pages were those of one of the two most popular hosts,
with medians of 27 s or more, where most other hosts' were 6 to 14 s. All of a host's pages of one colour share one TCP connection to its guard, which by the sum above they nearly fill. Tor is set to use two guards.

| Reasoned, and not built | Why not |
|---|---|
| A host without BBR spreads its link over four connections | Its provider could then list hosts from connection logs alone |
| It adds connections when its link is full | A visitor could then make the host dial at a moment of its choosing |
| It uses a standby guard when its link is full | Load must not move a guard. An operator can ask for that with `--capacity`, which we did not measure here |
