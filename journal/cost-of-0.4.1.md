# What the fixes of 0.4.1 cost a visit

Each file in [bugs/](bugs/) gives its own fix's cost. This is their sum on a healthy network, up to b0e69c44: a later connection through SOCKS takes twice as long at 50 ms a link, and 8 MiB through SOCKS comes at a 20% lower rate there.
With no delay the runs vary too much to show or rule out a small cost to a stream's rate.

**Method.** 0.4.0 (c346809) and the fixes (b0e69c44) took turns, three runs each with no warm-up, on 32 AMD EPYC cores that ran nothing else, on a shared host. Both ran the benchmark of b0e69c44, which needs Debian's `python3-pytest`:

    git worktree add ../old c346809 && ../old/scripts/build
    scripts/build
    tree=$PWD/../old     # or $PWD, for the fixes
    export LANTERNHOUSE=$tree/build/lanternhouse LD_LIBRARY_PATH=$tree/build PYTHONPATH=$tree/python
    taskset -c 0-15 /usr/bin/python3 -m bench.library &
    taskset -c 16-31 /usr/bin/python3 -m bench.library --round-trip-ms 50 --visits 5 --mib 8

The two benchmarks run at the same time.
A cell gives the three runs in order, each as the median of its three turns. A turn has 15 visits of each kind with no delay, and five at 50 ms.
A visit fetches one byte. A stream's rate includes the time to open it on a session that exists. No visit failed.

**The cores waited for the shared host's CPUs in every run, and more in 0.4.0's:** 17.6, 10.9 and 4.1 s in all, against 5.1, 3.4 and 1.8 s with the fixes. That may flatter the fixes. A run took about two minutes, and none was dropped or repeated.

## With no delay

| Measure | Way | 0.4.0 | With the fixes |
|---|---|---|---|
| A first visit, ms | SOCKS | 9.3, 8.2, 8.6 | 9.1, 8.5, 8.9 |
| | HTTP proxy | 10.2, 7.5, 8.9 | 8.3, 9.5, 9.0 |
| | C | 8.1, 7.6, 8.2 | 7.8, 8.1, 8.0 |
| | Python | 9.8, 9.6, 8.9 | 9.6, 9.9, 9.4 |
| A later connection, ms | SOCKS | 3.6, 2.9, 3.3 | 4.0, 4.4, 4.5 |
| | HTTP proxy | 3.3, 3.1, 3.4 | 3.1, 3.1, 3.5 |
| | C | 2.5, 2.2, 2.5 | 2.3, 2.4, 2.2 |
| | Python | 3.8, 3.7, 4.0 | 4.2, 3.9, 3.8 |
| 256 MiB, MiB/s | SOCKS | 198, 250, 261 | 262, 248, 276 |
| | HTTP proxy | 235, 287, 277 | 265, 262, 265 |
| | C | 226, 295, 294 | 259, 296, 288 |
| | Python | 255, 274, 270 | 263, 294, 307 |

## With 50 ms a link

| Measure | Way | 0.4.0 | With the fixes |
|---|---|---|---|
| A first visit, ms | SOCKS | 962, 964, 967 | 961, 967, 962 |
| | HTTP proxy | 964, 962, 966 | 963, 964, 965 |
| | C | 966, 965, 961 | 965, 963, 962 |
| | Python | 964, 968, 969 | 964, 966, 967 |
| A later connection, ms | SOCKS | 365, 366, 367 | 725, 725, 723 |
| | HTTP proxy | 364, 364, 364 | 364, 365, 365 |
| | C | 365, 365, 365 | 366, 366, 366 |
| | Python | 366, 366, 368 | 365, 366, 366 |
| 8 MiB, MiB/s | SOCKS | 5.36, 5.13, 5.49 | 4.29, 4.26, 4.31 |
| | HTTP proxy | 4.51, 5.33, 5.30 | 5.28, 5.16, 5.49 |
| | C | 5.38, 5.29, 5.36 | 5.52, 5.13, 5.51 |
| | Python | 5.30, 5.37, 5.29 | 5.30, 5.27, 5.29 |

## What came out slower

These are medians of the three runs. No fix was timed by itself, so the runs show no cause.

- **A later connection through SOCKS takes 0.72 s, where it took 0.37,** and 4.4 ms for 3.3 with no delay. That fits its new [wait for the host's word](bugs/client/confirmed-to-dead-backend.md), which is seven round trips of a link.
  The other three ways send their request with the dial. A program that first waits for the stream, as Python's `dial` does by default, should pay the same. That was not timed.
- **8 MiB through SOCKS at 50 ms comes at 4.29 MiB/s, where it came at 5.36.** That is 1.86 s for 1.49. The slower connection would account for 0.36 s of the difference.
- In each run's first turn at 50 ms, a first visit through Python took 1.01 s, where 0.4.0's took 0.97 to 0.98. The tables' medians hide this. Such a first turn also came through C once with the fixes, and through SOCKS three times with them and twice with 0.4.0.
- At 50 ms, a later connection through the HTTP proxy or C took under 1 ms longer, just outside the range of 0.4.0's runs.
- With no delay, 256 MiB came at 265 MiB/s for 277 through the HTTP proxy, and 288 for 294 through C. A first visit took 0.3 ms longer through SOCKS and 0.1 through the HTTP proxy, and a later connection under 0.1 ms longer through Python.
  At 50 ms, 8 MiB through the HTTP proxy and Python came under 1% slower. These medians all lie within the range of 0.4.0's runs.

0.4.0's own rate with no delay varies by up to a third between runs. The quicker figures above are not claimed as gains.

## Earlier timings

Four earlier commits were timed against 0.4.0 too. These are medians of three runs of 256 MiB with no delay, in MiB/s, for 0.4.0 and then with the fixes. The single runs of 048a9716 were lost.

| The fixes at | SOCKS | HTTP proxy |
|---|---|---|
| accc7f5 | 324, 313 | 315, 314 |
| 048a9716 | **338, 292** | **335, 281** |
| 2c3b291e | 274, 277 | 262, 318 |
| 9f3e90a5 | 290, 267 | 287, 312 |
| b0e69c44, as above | 250, 262 | 277, 265 |

The loss of 14 to 16% through both proxies at 048a9716 did not repeat, though each came out lower in three of the five timings. The same program varies by more than that loss, so a cost is neither shown nor ruled out.

At 9f3e90a5, a later connection through SOCKS took 0.72 s for 0.36 (3.4 ms for 2.5 with no delay). 8 MiB came at 4.26 MiB/s for 5.39 through SOCKS, and 5.21 for 5.37 through Python.
One run of those fixes waited 53 s for the host's CPUs, against at most 1.1 s in the other five, and had about half the rate with no delay. It is counted in the medians.

At 2c3b291e, a later connection through SOCKS took 0.72 s for 0.37 (3.5 ms for 3.0 with no delay), and 8 MiB came at 4.17 MiB/s for 5.47. It came at 5.32 for 5.35 through Python, and 5.28 for 5.35 through C.
One turn through C came at 2.52 MiB/s, for no known reason. The slowest through C gave 4.83 at 9f3e90a5, and 4.65 at b0e69c44.

At accc7f5, Python's visits with no delay were slower (a first one 8.1 ms for 7.0, a later one 3.3 for 3.1), and so was the HTTP proxy's 8 MiB (5.37 MiB/s for 5.54). Neither repeated at 2c3b291e.

## Not timed

Changes after b0e69c44. Among them are the undoing of a session's resuming with a draining process (c47a844b), which touches a visit's path, and changes to published ports (3374b470) and to reading a successor's news (d405bb74).
Private services, uploads, flushes, bursts of visits, kept proxy connections, distant backends, and the CPU that a visit takes.
