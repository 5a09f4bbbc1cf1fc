# What the fixes of 0.4.1 cost a visit

Each file in [bugs/](bugs/) gives its own fix's cost. This is their sum on a healthy network: one more round trip for a later connection through SOCKS, and no other slowdown that three runs can show.

**Method.** 0.4.0 (c346809) and the fixes (8fafa73) took turns, three runs each with no warm-up, on 32 cores that ran nothing else. Both ran the benchmark of 8fafa73:

    git worktree add ../old c346809 && ../old/scripts/build
    scripts/build
    tree=$PWD/../old     # or $PWD, for the fixes
    export LANTERNHOUSE=$tree/build/lanternhouse LD_LIBRARY_PATH=$tree/build PYTHONPATH=$tree/python
    taskset -c 0-15 python3 -m bench.library &
    taskset -c 16-31 python3 -m bench.library --round-trip-ms 50 --visits 5 --mib 8

A cell gives the three runs in order, each as the median of its three turns. A turn has 15 visits of each kind with no delay, and five at 50 ms.
A visit fetches one byte. A stream's rate includes the time to open it on a session that exists. No visit failed.

## With no delay

| Measure | Way | 0.4.0 | With the fixes |
|---|---|---|---|
| A first visit, ms | SOCKS | 7.3, 7.5, 7.4 | 7.2, 7.3, 7.9 |
| | HTTP proxy | 7.8, 7.9, 7.4 | 7.3, 7.0, 7.8 |
| | C | 6.5, 7.1, 6.5 | 6.1, 6.0, 6.4 |
| | Python | 7.7, 8.2, 8.0 | 7.4, 7.0, 8.3 |
| A later connection, ms | SOCKS | 2.6, 2.6, 2.6 | 3.2, 3.3, 3.9 |
| | HTTP proxy | 2.9, 2.8, 2.8 | 2.6, 2.4, 2.7 |
| | C | 2.1, 2.2, 1.9 | 1.9, 1.9, 2.1 |
| | Python | 3.3, 3.6, 3.2 | 3.3, 3.1, 3.4 |
| 256 MiB, MiB/s | SOCKS | 305, 271, 291 | 310, 309, 272 |
| | HTTP proxy | 294, 324, 320 | 316, 319, 295 |
| | C | 309, 329, 359 | 369, 352, 299 |
| | Python | 305, 321, 285 | 327, 333, 363 |

## With 50 ms a link

| Measure | Way | 0.4.0 | With the fixes |
|---|---|---|---|
| A first visit, ms | SOCKS | 962, 961, 961 | 957, 957, 959 |
| | HTTP proxy | 962, 959, 960 | 957, 958, 960 |
| | C | 956, 958, 960 | 960, 957, 958 |
| | Python | 961, 957, 964 | 958, 961, 960 |
| A later connection, ms | SOCKS | 363, 362, 363 | 719, 720, 723 |
| | HTTP proxy | 363, 362, 364 | 362, 362, 363 |
| | C | 364, 364, 364 | 362, 362, 363 |
| | Python | 364, 364, 365 | 363, 364, 364 |
| 8 MiB, MiB/s | SOCKS | 5.34, 5.34, 5.34 | 4.20, 4.34, 4.32 |
| | HTTP proxy | 5.35, 5.40, 5.56 | 5.56, 5.51, 5.18 |
| | C | 5.41, 5.41, 5.73 | 5.36, 5.60, 5.42 |
| | Python | 5.39, 5.37, 5.40 | 5.38, 5.39, 5.33 |

## Probable causes

No fix was timed by itself.

- **A later connection through SOCKS takes 0.72 s, where it took 0.36,** and 3.3 ms for 2.6 with no delay. It [waits for the host's word](bugs/confirmed-to-dead-backend.md), which is seven round trips of a link.
  The other three ways send their request with the dial. A program that first waits for the stream, as Python's `dial` does by default, should pay the same. That was not timed.
- **8 MiB through SOCKS at 50 ms comes at 4.3 MiB/s, where it came at 5.3.** That is 1.85 s for 1.50, and so the same wait.
- A first visit is no slower, though it [asks a second seat](bugs/one-seat-leads-to-old-keys.md): it asks both at once.
- With no delay, a first visit in C, a later one through the HTTP proxy and Python's stream are 5 to 10% quicker. No fix aimed at that, and single turns differ by more.

## Not timed

Uploads, flushes, bursts of visits, kept proxy connections, distant backends, and the CPU that a visit takes.
Nor were the fixes after 8fafa73, of which a103ec2 changes streams and 0586a2c changes links.
