# What the fixes of 0.4.1 cost a visit

Each file in [bugs/](bugs/) gives its own fix's cost. This is their sum on a healthy network: a later connection through SOCKS takes one more round trip, and 8 MiB through SOCKS at 50 ms a link comes 21% slower.
One of the fixes' three runs was far slower with no delay, while the machine was short of CPU, so a small cost there is neither shown nor ruled out.

**Method.** 0.4.0 (c346809) and the fixes (9f3e90a5) took turns, three runs each with no warm-up, on 32 AMD EPYC cores that ran nothing else, on a shared host. Both ran the benchmark of 9f3e90a5, which needs Debian's `python3-pytest`:

    git worktree add ../old c346809 && ../old/scripts/build
    scripts/build
    tree=$PWD/../old     # or $PWD, for the fixes
    export LANTERNHOUSE=$tree/build/lanternhouse LD_LIBRARY_PATH=$tree/build PYTHONPATH=$tree/python
    taskset -c 0-15 /usr/bin/python3 -m bench.library &
    taskset -c 16-31 /usr/bin/python3 -m bench.library --round-trip-ms 50 --visits 5 --mib 8

A cell gives the three runs in order, each as the median of its three turns. A turn has 15 visits of each kind with no delay, and five at 50 ms.
A visit fetches one byte. A stream's rate includes the time to open it on a session that exists. No visit failed.

**In the fixes' second run, the cores waited 53 s in all for the shared host's CPUs,** against at most 1.1 s in each of the other five. That run is kept in every table and median, and was not repeated.

## With no delay

| Measure | Way | 0.4.0 | With the fixes |
|---|---|---|---|
| A first visit, ms | SOCKS | 8.0, 6.9, 6.9 | 6.4, 11.0, 7.2 |
| | HTTP proxy | 8.2, 7.2, 7.1 | 7.2, 13.4, 7.3 |
| | C | 7.2, 6.2, 6.3 | 6.6, 10.1, 6.1 |
| | Python | 8.1, 7.6, 7.5 | 7.0, 11.5, 7.7 |
| A later connection, ms | SOCKS | 3.0, 2.3, 2.5 | 3.3, 6.3, 3.4 |
| | HTTP proxy | 3.1, 2.6, 2.8 | 3.0, 4.1, 2.8 |
| | C | 2.3, 1.8, 1.9 | 1.8, 3.0, 1.9 |
| | Python | 3.4, 3.0, 3.0 | 2.7, 4.7, 3.0 |
| 256 MiB, MiB/s | SOCKS | 244, 305, 290 | 333, 182, 267 |
| | HTTP proxy | 266, 361, 287 | 312, 139, 342 |
| | C | 310, 358, 347 | 392, 185, 362 |
| | Python | 294, 368, 327 | 356, 171, 352 |

## With 50 ms a link

| Measure | Way | 0.4.0 | With the fixes |
|---|---|---|---|
| A first visit, ms | SOCKS | 961, 956, 959 | 957, 969, 957 |
| | HTTP proxy | 962, 960, 956 | 956, 971, 955 |
| | C | 959, 955, 955 | 958, 971, 957 |
| | Python | 962, 960, 958 | 957, 962, 958 |
| A later connection, ms | SOCKS | 364, 362, 362 | 719, 730, 720 |
| | HTTP proxy | 362, 362, 362 | 362, 367, 362 |
| | C | 364, 363, 362 | 361, 366, 363 |
| | Python | 365, 365, 363 | 363, 364, 363 |
| 8 MiB, MiB/s | SOCKS | 5.01, 5.39, 5.56 | 4.31, 4.26, 4.19 |
| | HTTP proxy | 5.34, 5.36, 5.38 | 5.38, 5.53, 5.76 |
| | C | 5.50, 5.38, 5.36 | 5.42, 5.37, 5.41 |
| | Python | 5.37, 5.35, 5.42 | 5.56, 5.18, 5.21 |

## What came out slower

No fix was timed by itself, so these runs show no cause. That holds too for the wrapper that every public stream passes at its host since 583a342d, and for the changes to a host's dials.

- **A later connection through SOCKS takes 0.72 s, where it took 0.36,** and 3.4 ms for 2.5 with no delay. That fits its new [wait for the host's word](bugs/confirmed-to-dead-backend.md), which is seven round trips of a link.
  The other three ways send their request with the dial. A program that first waits for the stream, as Python's `dial` does by default, should pay the same. That was not timed.
- **8 MiB through SOCKS at 50 ms comes at 4.26 MiB/s, where it came at 5.39.** That is 1.88 s for 1.48. The slower connection would account for 0.36 s of the difference.
- 8 MiB through Python at 50 ms came at 5.21 MiB/s for 5.37, and two runs were slower than any of 0.4.0's.
- **With no delay, the fixes' second run was the slowest of all six in every measure,** with streams at about half the rate. At 50 ms, most of its visits were a few ms slower too. It is the run that waited for CPUs.
- With no delay, 256 MiB through SOCKS came at 267 MiB/s for 290, a later connection through the HTTP proxy took 3.0 ms for 2.8, and first visits took 0.1 to 0.3 ms longer through all four. These medians all lie within the range of 0.4.0's runs.

0.4.0's own rate with no delay varies by a third between runs. The quicker figures above are not claimed as gains.

## Earlier timings

Three earlier commits were timed against 0.4.0 too. These are medians of three runs of 256 MiB with no delay, in MiB/s, for 0.4.0 and then with the fixes. The single runs of 048a9716 were lost.

| The fixes at | SOCKS | HTTP proxy |
|---|---|---|
| accc7f5 | 324, 313 | 315, 314 |
| 048a9716 | **338, 292** | **335, 281** |
| 2c3b291e | 274, 277 | 262, 318 |
| 9f3e90a5, as above | 290, 267 | 287, 312 |

The loss of 14 to 16% through both proxies at 048a9716 did not repeat, though SOCKS came out lower in three of the four timings. The same program varies by more than that loss, so a cost is neither shown nor ruled out.

At 2c3b291e, a later connection through SOCKS took 0.72 s for 0.37 (3.5 ms for 3.0 with no delay), and 8 MiB came at 4.17 MiB/s for 5.47. It came at 5.32 for 5.35 through Python, and 5.28 for 5.35 through C.
One turn through C came at 2.52 MiB/s, for no known reason. At 9f3e90a5 the slowest through C gave 4.83.

At accc7f5, Python's visits with no delay were slower (a first one 8.1 ms for 7.0, a later one 3.3 for 3.1), and so was the HTTP proxy's 8 MiB (5.37 MiB/s for 5.54). Neither repeated at 2c3b291e.

## Not timed

Changes after 9f3e90a5, among them one to how long a host waits for its backend (1c9be817) and one to when a thawed process lets bytes pass (9a9b0715).
Private services, uploads, flushes, bursts of visits, kept proxy connections, distant backends, and the CPU that a visit takes.
