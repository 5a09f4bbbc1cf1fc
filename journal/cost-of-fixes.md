# What the fixes of 0.3.0 cost a visit

Each file in [bugs/](bugs/) gives its own fix's cost. This is their sum on a healthy network.

**Method.** The yardstick's `cold`, `cost`, `bulk` and `bulk-wan`, with 40 relays and seed 1, side by side on 8 cores each of a 32-core
AMD EPYC that ran nothing else. 0.2.0 (9da2193) and the fixes took turns, three runs each. `cold` was cut to its warm-up and its 360 first
visits, so a return at 50 ms was not measured.

## After the first batch (556b98e)

| Measure | 0.2.0 | With the fixes |
|---|---|---|
| First byte of a first visit, 50 ms links, p50, s | 0.735, 0.735, 0.734 | 0.734, 0.735, 0.734 |
| The same, p99, s | 0.739, 0.740, 0.736 | 0.736, 0.737, 0.739 |
| CPU of all nodes for a first visit, ms | 10.5, 10.3, 9.9 | 9.4, 11.6, 10.5 |
| For a return, ms | 10.9, 11.2, 10.9 | 10.9, 12.0, 11.4 |
| One stream, no delay, MB/s | 352, 352, 322 | 347, 296, 346 |
| One stream of 50 MiB, 50 ms links, MB/s | 27.4, 27.9, 28.6 | 27.9, 28.4, 27.5 |
| Last byte of 1 MiB at 50 ms, worst of 20, s | 1.41, 1.41, 1.35 | 1.40, 1.40, 1.50 |
| Failed visits, of 7,210 a run | 0, 0, 0 | 0, 0, 0 |

Every pair of ranges overlaps, so three runs can neither show nor rule out a few percent of CPU. The second run of the fixes is the worst in CPU
and in speed without delay. It also waited longest for its virtual CPUs, which may be why, and it is counted.

## With the separate hello and the first cure for the collapse (ad5b0b6)

[Performance](earlier-figures.md#release-030) has the runs, which were of the whole of `cold`, with `freeze` beside it. A first visit takes 0.94 s, where it took 0.73,
and about a sixth more CPU. The four round trips are the price of [a29](bugs/client/known-a29-seat-reads-hello.md), and so by its earlier measurement is most of the CPU.
The ranges for streams and for `freeze` overlap, though the worst run of each is the fixes'.

## With receipts and the later cures for the collapse (7b526ab)

The same method, with `freeze` beside the others.

| Measure | 0.2.0 | With the fixes |
|---|---|---|
| First byte of a first visit, 50 ms links, p50, s | 0.735, 0.735, 0.735 | 0.937, 0.937, 0.937 |
| CPU of all nodes for a first visit, ms | 10.4, 11.1, 10.8 | 12.3, 11.7, 12.9 |
| One stream, no delay, MB/s | 312, 302, 341 | 313, 318, 330 |
| One stream, 50 ms links, MB/s | 28.7, 26.1, 26.9 | 27.7, 27.8, 25.1 |
| `freeze`, the worse p99, s | 2.8, 2.2, 2.8 | 3.0, 4.9, 2.3 |

Uploads through `run` and `connect` have changed too, and were not timed.
