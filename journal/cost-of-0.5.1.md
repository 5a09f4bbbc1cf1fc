# What the fixes since 0.5.0 cost a visit

Each file in [bugs/](bugs/) gives its own fix's cost. This is their sum on a healthy network of 24 relays.

**Method.** `bench.library --mib 200 --visits 11`, and then `--round-trip-ms 50 --mib 12 --visits 1`, on a 32-core AMD EPYC that ran nothing else.
0.5.0 and 545dc3cc took turns, three runs each. Each figure is the median of a run's three turns. In the third run of each, the virtual CPUs waited 9 and 3 s for real ones.

| No delay | 0.5.0 | With the fixes |
|---|---|---|
| One download, MiB/s: SOCKS | 328, 301, 228 | 264, 253, 223 |
| The HTTP proxy | 322, 317, 289 | 272, 271, 251 |
| The C library | 374, 319, 301 | 368, 341, 352 |
| asyncio | 353, 339, 276 | 340, 317, 243 |
| A first visit, ms: SOCKS | 6.9, 6.6, 9.6 | 7.3, 7.8, 9.1 |
| The HTTP proxy | 6.8, 7.2, 8.9 | 7.1, 7.5, 9.3 |
| The C library | 6.4, 6.7, 8.0 | 6.3, 6.6, 7.6 |
| asyncio | 7.0, 7.8, 8.6 | 7.4, 8.1, 9.0 |

| 50 ms links, the range over all four ways | 0.5.0 | With the fixes |
|---|---|---|
| A first visit, ms | 959 to 1,020 | 959 to 1,063 |
| A later connection, ms: SOCKS | 723 to 724 | 725 |
| The other three | 361 to 365 | 361 to 364 |
| A download of 12 MiB, MiB/s | 5.5 to 7.5 | 5.1 to 7.5 |

So only a download that the processor limits is slower, by about 15% through the proxies, whose backends are on TCP. The library's is not, which points at [the smaller window on loopback](steady-progress.md#waking-the-writer). That was not tried alone.

## With the cures for overloads and starved guards

The same method at dd447f21, with `--mib 170 --visits 9`, and `--mib 5` on the 50 ms links. In the third run the virtual CPUs waited 12 s for real ones with 0.5.0, and **139 s** with the fixes, so that pair says little.

| The range over the four ways, in each run | 0.5.0 | dd447f21 |
|---|---|---|
| No delay: a download, MiB/s | 253 to 314; 272 to 330; 262 to 295 | 308 to 363; 291 to 349; 60 to 62 |
| A first visit, ms | 7.8 to 9.2; 7.0 to 8.7; 8.0 to 9.3 | 6.6 to 8.7; 5.5 to 7.8; 13 to 16 |
| 50 ms links: a first visit, ms | 957 to 1,007; 963 to 1,014; 977 to 1,059 | 959 to 1,063; 958 to 1,014; 986 to 1,039 |
| A download, MiB/s | 1.9 to 3.5; 2.7 to 3.5; 2.6 to 3.2 | 2.7 to 3.4; 2.7 to 3.5; 2.7 to 3.5 |

So a calm visit is no slower, and the 15% did not repeat.

## After the work on the tail

The same method at 707026ae, with `--mib 130 --visits 9`, and `--mib 4` on the 50 ms links. In no run did the virtual CPUs wait as much as 0.1 s for real ones.

| No delay | 0.5.0 | 707026ae |
|---|---|---|
| One download, MiB/s: SOCKS | 270, 257, 270 | 236, 249, 259 |
| The HTTP proxy | 300, 273, 294 | 235, 278, 278 |
| The C library | 307, 309, 300 | 298, 327, 290 |
| asyncio | 337, 308, 302 | 275, 315, 327 |
| A first visit, ms: SOCKS | 7.5, 7.1, 7.4 | 8.4, 8.0, 7.8 |
| The HTTP proxy | 6.8, 7.9, 8.4 | 8.0, 8.9, 8.0 |
| The C library | 6.0, 6.6, 7.0 | 7.4, 7.1, 6.9 |
| asyncio | 8.0, 8.3, 8.7 | 9.0, 8.7, 7.8 |
| A later connection, ms: SOCKS | 3.6, 3.3, 3.5 | 4.2, 3.9, 3.9 |
| The other three, over all runs | 2.1 to 3.4 | 2.0 to 3.7 |

| 50 ms links, the range over the ways, in each run | 0.5.0 | 707026ae |
|---|---|---|
| A first visit, ms | 964 to 1,070; 963 to 1,073; 963 to 1,019 | 964 to 1,023; 959 to 1,014; 965 to 1,015 |
| A later connection, ms: SOCKS | 728; 726; 725 | 723; 724; 726 |
| The other three | 364 to 365; 365; 363 to 365 | 363 to 365; 362 to 364; 362 to 364 |
| A download, MiB/s | 2.0 to 3.2; 2.2 to 2.9; 2.2 to 2.9 | 2.3 to 3.0; **0.93** to 2.9; 2.3 to 2.9 |

A whole run took 44.1, 46.8 and 46.1 s of processor time with 0.5.0, and 49.8, 48.4 and 46.8 s at 707026ae: 5% more by the medians.

So with no delay there is a small cost. By the medians a first visit takes 0.1 to 0.6 ms longer, and a download is 8% slower through SOCKS and 5% through the HTTP proxy. Only SOCKS was slower in all three pairs of runs on both counts, and three runs are few.
On 50 ms links visits are no slower, and nor are downloads, with one exception: the HTTP proxy's 0.93 MiB/s in the second run, against 2.9 and 2.8 in the others. That is a median, so at least two of its three turns were that slow. The cause was not looked for.

**Not measured:** a request on a session that has been quiet for over 10 s, which takes one more round trip by count; forwards, `run` and `browse`; and an idle node's memory, now that libgcrypt starts with the loop.
