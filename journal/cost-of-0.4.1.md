# What the fixes of 0.4.1 cost a visit

Each file in [bugs/](bugs/) gives its own fix's cost. This is their sum on a healthy network: one more round trip for a later connection through SOCKS.
Python's visits with no delay and the HTTP proxy's 8 MiB also came out slower, by amounts that three runs cannot tell from noise.

**Method.** 0.4.0 (c346809) and the fixes (accc7f5) took turns, three runs each with no warm-up, on 32 cores that ran nothing else. Both ran the benchmark of accc7f5, which needs Debian's `python3-pytest`:

    git worktree add ../old c346809 && ../old/scripts/build
    scripts/build
    tree=$PWD/../old     # or $PWD, for the fixes
    export LANTERNHOUSE=$tree/build/lanternhouse LD_LIBRARY_PATH=$tree/build PYTHONPATH=$tree/python
    taskset -c 0-15 /usr/bin/python3 -m bench.library &
    taskset -c 16-31 /usr/bin/python3 -m bench.library --round-trip-ms 50 --visits 5 --mib 8

A cell gives the three runs in order, each as the median of its three turns. A turn has 15 visits of each kind with no delay, and five at 50 ms.
A visit fetches one byte. A stream's rate includes the time to open it on a session that exists. No visit failed.

## With no delay

| Measure | Way | 0.4.0 | With the fixes |
|---|---|---|---|
| A first visit, ms | SOCKS | 6.5, 7.5, 7.2 | 6.6, 7.4, 7.2 |
| | HTTP proxy | 6.8, 8.0, 7.5 | 7.0, 7.0, 7.2 |
| | C | 6.2, 6.4, 7.1 | 6.2, 6.2, 6.4 |
| | Python | 6.8, 8.5, 7.0 | 7.4, 8.1, 8.2 |
| A later connection, ms | SOCKS | 2.4, 2.7, 2.3 | 3.4, 3.2, 3.2 |
| | HTTP proxy | 2.6, 3.0, 2.8 | 2.7, 2.7, 2.7 |
| | C | 1.9, 2.0, 2.0 | 1.7, 1.9, 1.9 |
| | Python | 2.8, 3.1, 3.1 | 2.8, 3.3, 3.5 |
| 256 MiB, MiB/s | SOCKS | 346, 276, 324 | 313, 314, 302 |
| | HTTP proxy | 315, 289, 325 | 318, 314, 294 |
| | C | 338, 344, 308 | 349, 350, 330 |
| | Python | 341, 306, 335 | 350, 341, 315 |

## With 50 ms a link

| Measure | Way | 0.4.0 | With the fixes |
|---|---|---|---|
| A first visit, ms | SOCKS | 959, 1008, 956 | 955, 957, 958 |
| | HTTP proxy | 957, 959, 958 | 955, 958, 956 |
| | C | 955, 959, 956 | 957, 958, 957 |
| | Python | 954, 957, 960 | 960, 959, 960 |
| A later connection, ms | SOCKS | 361, 361, 362 | 720, 721, 721 |
| | HTTP proxy | 360, 361, 362 | 361, 362, 361 |
| | C | 362, 363, 363 | 361, 363, 363 |
| | Python | 363, 363, 363 | 362, 363, 363 |
| 8 MiB, MiB/s | SOCKS | 5.35, 5.35, 5.38 | 4.35, 4.35, 4.21 |
| | HTTP proxy | 5.40, 5.54, 5.56 | 5.34, 5.38, 5.37 |
| | C | 5.41, 5.38, 5.39 | 5.39, 5.36, 5.40 |
| | Python | 5.42, 5.37, 5.36 | 5.40, 5.18, 5.38 |

## Probable causes

No fix was timed by itself.

- **A later connection through SOCKS takes 0.72 s, where it took 0.36,** and 3.2 ms for 2.4 with no delay. It [waits for the host's word](bugs/confirmed-to-dead-backend.md), which is seven round trips of a link.
  The other three ways send their request with the dial. A program that first waits for the stream, as Python's `dial` does by default, should pay the same. That was not timed.
- **8 MiB through SOCKS at 50 ms comes at 4.35 MiB/s, where it came at 5.35.** That is 1.84 s for 1.50, and so the same wait.
- A first visit at 50 ms still takes 0.96 s, though it [asks a second seat](bugs/one-seat-leads-to-old-keys.md): it asks both at once.
- With no delay, Python's first visit took 8.1 ms for 7.0, within 0.4.0's own runs of 6.8 to 8.5. Its later connection took 3.3 ms for 3.1, and two of its runs were slower than any of 0.4.0's. A small cost is not ruled out.
- 8 MiB through the HTTP proxy at 50 ms came at 5.37 MiB/s for 5.54, and all three runs were slower than any of 0.4.0's. Single turns overlap: 5.19 to 5.72, against 0.4.0's 5.03 to 5.77. No cause is known.
- With no delay, a first visit through the HTTP proxy and a later one in C are 6 to 7% quicker. Single turns differ by more.

## Not timed

Uploads, flushes, bursts of visits, kept proxy connections, distant backends, and the CPU that a visit takes.
