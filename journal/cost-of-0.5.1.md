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

**Not measured:** a request on a session that has been quiet for over 10 s, which takes one more round trip by count; forwards, `run` and `browse`; and an idle node's memory, now that libgcrypt starts with the loop.
