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

**Not measured:** a request on a session that has been quiet for over 10 s, which takes one more round trip by count; forwards, `run` and `browse`; and an idle node's memory, now that libgcrypt starts with the loop.
