# What the fixes of 0.4.1 cost a visit

Each file in [bugs/](bugs/) gives its own fix's cost. This is their sum on a healthy network: a later connection through SOCKS takes one more round trip, and 8 MiB through SOCKS at 50 ms a link comes 24% slower.
8 MiB through C and Python had some slower runs too, which three runs cannot tell from noise.

**Method.** 0.4.0 (c346809) and the fixes (2c3b291e) took turns, three runs each with no warm-up, on 32 AMD EPYC cores that ran nothing else, on a shared host. Both ran the benchmark of 2c3b291e, which needs Debian's `python3-pytest`:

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
| A first visit, ms | SOCKS | 8.9, 8.6, 8.7 | 7.7, 8.2, 6.9 |
| | HTTP proxy | 8.4, 8.7, 8.8 | 7.2, 8.4, 7.3 |
| | C | 7.5, 8.0, 7.5 | 7.1, 7.2, 6.8 |
| | Python | 8.0, 9.0, 9.0 | 8.2, 7.9, 8.1 |
| A later connection, ms | SOCKS | 2.9, 3.0, 3.2 | 3.4, 4.2, 3.5 |
| | HTTP proxy | 3.4, 3.4, 3.4 | 3.0, 3.2, 3.0 |
| | C | 2.2, 2.5, 2.4 | 1.9, 2.2, 2.1 |
| | Python | 3.1, 3.7, 3.9 | 3.0, 3.4, 3.1 |
| 256 MiB, MiB/s | SOCKS | 274, 284, 256 | 314, 277, 251 |
| | HTTP proxy | 275, 262, 247 | 318, 247, 334 |
| | C | 316, 267, 291 | 327, 309, 296 |
| | Python | 316, 287, 271 | 357, 355, 337 |

## With 50 ms a link

| Measure | Way | 0.4.0 | With the fixes |
|---|---|---|---|
| A first visit, ms | SOCKS | 962, 964, 966 | 959, 959, 966 |
| | HTTP proxy | 961, 965, 963 | 957, 961, 961 |
| | C | 962, 965, 965 | 962, 962, 963 |
| | Python | 960, 967, 965 | 959, 964, 962 |
| A later connection, ms | SOCKS | 362, 365, 365 | 721, 723, 723 |
| | HTTP proxy | 363, 364, 365 | 363, 363, 365 |
| | C | 365, 366, 366 | 362, 364, 365 |
| | Python | 365, 366, 366 | 363, 366, 365 |
| 8 MiB, MiB/s | SOCKS | 5.56, 5.47, 5.28 | 4.30, 4.17, 4.14 |
| | HTTP proxy | 5.38, 5.18, 5.30 | 5.31, 5.32, 5.45 |
| | C | 5.35, 5.32, 5.50 | 5.39, 5.00, 5.28 |
| | Python | 5.35, 5.35, 5.27 | 5.32, 5.49, 5.14 |

## What came out slower

No fix was timed by itself, so these runs show no cause.

- **A later connection through SOCKS takes 0.72 s, where it took 0.37,** and 3.5 ms for 3.0 with no delay. That fits its new [wait for the host's word](bugs/confirmed-to-dead-backend.md), which is seven round trips of a link.
  The other three ways send their request with the dial. A program that first waits for the stream, as Python's `dial` does by default, should pay the same. That was not timed.
- **8 MiB through SOCKS at 50 ms comes at 4.17 MiB/s, where it came at 5.47.** That is 1.92 s for 1.46. The slower connection would account for 0.36 s of the 0.46, and the rest is unexplained.
- 8 MiB through C at 50 ms came at 5.28 MiB/s for 5.35, and two runs were slower than any of 0.4.0's. **One turn came at 2.52 MiB/s.** The other eight gave 4.86 to 5.95, against 0.4.0's 4.53 to 5.92.
- 8 MiB through Python at 50 ms came at 5.32 MiB/s for 5.35, and one run was slower than any of 0.4.0's. Its slowest turn gave 4.50, against 4.99.
- One run of 256 MiB through SOCKS, at 251 MiB/s, was slower than any of 0.4.0's.

## Earlier timings

Two earlier commits were timed against 0.4.0 too. These are medians of three runs of 256 MiB with no delay, in MiB/s, for 0.4.0 and then with the fixes. The single runs of 048a9716 were lost.

| The fixes at | SOCKS | HTTP proxy |
|---|---|---|
| accc7f5 | 324, 313 | 315, 314 |
| 048a9716 | **338, 292** | **335, 281** |
| 2c3b291e, as above | 274, 277 | 262, 318 |

**The loss of 14 to 16% at 048a9716 did not repeat.** But 0.4.0 itself came out about a fifth slower this time, and the fixes' rate through SOCKS is the lowest of the three.
The same program varies between timings by more than that loss, so a cost is neither shown nor ruled out. For the same reason, the quicker figures above are not claimed as gains.

At accc7f5, Python's visits with no delay were slower (a first one 8.1 ms for 7.0, a later one 3.3 for 3.1), and so was the HTTP proxy's 8 MiB (5.37 MiB/s for 5.54). Neither repeated at 2c3b291e.

## Not timed

Changes after 2c3b291e, among them two to how long a host waits for its backend (a7df77a2, b1b148ea).
Uploads, flushes, bursts of visits, kept proxy connections, distant backends, and the CPU that a visit takes.
