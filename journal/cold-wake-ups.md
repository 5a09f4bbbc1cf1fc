# What a wake-up costs, and what removing work from it gains

**Chosen:** a host no longer copies its status to look for troubles, a relay passes a cell on with fewer allocations, and the roster has an index. No change of compiler, linker or allocator.
The goals of 7 ms for a visit and 450 MiB/s for a stream are **missed**, and nothing that we tried moved either.

## How to measure on a busy machine

These are of four cores of a Xeon with AVX-512, whose other cores were full. One build's stream ran at 180 and then 127 MiB/s there, minutes apart, and its cold visit took 7.8 and then 24.5 ms.
So builds ran at the same time on the same cores, or in turns of a second (`bench.turns`). The same build twice then agrees within about 3%, and at worst 9%.

**There was no regression to mend.** A run of `bench.library` had shown b311eedb slower than 0.4.1 on 10 of 12 figures. In turns, with two networks of each:

| b311eedb over 0.4.1 | A cold visit's time | A later connection's | One stream's rate |
|---|---|---|---|
| No delay, three runs | 0.97 to 1.04 | 0.93 to 1.03 | 0.92 to 1.02 |
| 50 ms, 32 MiB | 1.05, 1.01 | 1.00 | 1.12, 0.98 |
| 0.4.1's second network, for the noise | 0.93 to 1.05 | 0.95 to 1.00 | 1.00 to 1.03 |

## Where a visit's CPU goes

The rig ran 32 relays, 25 visits and 12 dead lookups a second, with BBR. The *small* mix has 600 clients and 200 services. The *full* mix has the target's proportions: 3,750 clients, 25 chats, and 500 services on each of two hosts.
A relay holds about 200 links, so costs that grow with the target's 4,300 are not in these figures.

For one visit of the small mix, relays wake 124 times, at about 87 µs each, and make 120 reads, 113 writes and 69 calls for `TCP_INFO`. Only 8 wake-ups are for timers.

| Share | Our code | Kernel | C library | Curves and ML-KEM | AES and SHA-256 |
|---|---|---|---|---|---|
| Relays | 29% | 24% | 18% | 14% | 13% |
| Clients and hosts | 27% | 10% | 14% | 36% | 11% |

No function of ours reaches 1.1%. The C library's stub for `clock_gettime` takes 1% of a relay, which we take to be the first touch of its pages: after 3 ms of sleep, a read costs 240 to 270 ns on a page of its own, and 90 beside others.

**A host of 667 services spent a third of its CPU on its log.** Every 5 s it looks for troubles in its status. The rig's hosts built the long status for that, where `serve` builds the short one.
Either was then copied in depth several times, since an ordered JSON object copies its members when it grows. By that share, the loop stood still for about 70 ms. It is now a tenth of the CPU, mostly each service's publisher and a look at its backend.

## What each change gained

| Change | By itself |
|---|---|
| The short status, moved and not copied | From 33% of a host's profile to 10% |
| Links reuse places in lanes and their list of cells sent, and read the clock less | Over 3,000 circuits, 5.53, 5.17 and 4.84 Gbit/s became 6.15, 5.82 and 5.44. The other changes are not on that path |
| A key for one message is expanded on the stack | Sealing a cell with warm caches: 310, 309 and 299 ns became 282, 280 and 290. It saves 360 of a visit's allocations at relays |
| The encoder begins with 120 bytes | About 150 allocations, by the count. Not timed |
| `Roster::find` goes by the start of the id | Among 3,000 relays, 1.7 µs became 1.0 after a sleep, and 230 ns became 85 when warm. It costs 4 bytes a relay |

Together, in ms for a visit. The later build also has 0ef5ff7c. The first pair of the full mix was starved, and made twice the handshakes.

| | Relays | Clients | Hosts |
|---|---|---|---|
| Small: before | 9.92, 9.88, 10.20 | 4.37, 4.43, 4.72 | 1.53, 1.56, 1.58 |
| After | 9.36, 9.95, 9.94 | 4.18, 4.48, 4.72 | 1.35, 1.38, 1.42 |
| Full: before | 18.0, 11.7, 11.9 | 7.86, 5.83, 5.49 | 2.72, 2.41, 2.41 |
| After | 16.3, 13.0, 10.3 | 6.63, 4.91, 4.57 | 1.82, 1.70, 1.67 |

We have not traced the clients' gain in the full mix. **We expected 8% at relays, and cannot show any,** though their allocations for a visit fell from 2,790 to 1,740 and their readings of the clock from 1,820 to 1,460.
Our guess is that a page which one call no longer touches is touched by the next. `bench.turns` shows no change in a cold visit or a stream.

## Tried, and not kept

| Tried | Result |
|---|---|
| Link-time optimisation | Relays 10.10, 10.24 and 9.95 ms, beside the small mix's "before". One stream 1.02 times as fast |
| `-ffunction-sections -fno-plt`; and the profile's 2,000 functions placed together | Relays 10.84; and 10.72, against 10.81. One run |
| Huge pages for the heap | Relays 11.88 against 12.05 and 12.02, for 6 MiB more each. One run |
| A fixed, higher threshold for trimming the heap | About 4% off a downloading client. The stream was 0.97 to 1.05 times as fast |
| libgcrypt 1.12.4 for 1.10.1 | OCB of 928 to 1,024 bytes took 177 to 208 ns, against 170 to 187 |
| [Prefetching](cold-wake-ups-prefetch.patch) channels, cells and the cipher's context (for 72038055) | All of it: 6.52, 6.56 and 7.23 Gbit/s against 6.74, 6.48 and 6.94. No part did better |
| AWS-LC for checking signatures | 50 µs against 67, which is 1% of a client. Not built: all nodes must agree on which signatures are valid |

Optimising by a profile was not tried. It needs a training run in every build.

## Beside 0.4.1, on another machine

0.4.1 and 3b9e31cc took turns, three runs each, on 32 AMD EPYC cores that ran nothing else. The commands were `bench.library`, `relay_bench cells` and `bench.crowd 130000 180000 --seconds 10 --clients 20`.
**In the last two runs of 3b9e31cc the cores waited 156 and 254 s for the shared host's,** against 8 s at most in the other four. Both of those failed the crowd.

| | 0.4.1 | 3b9e31cc |
|---|---|---|
| One stream by SOCKS with no delay, MiB/s | 294, 356, 287 | 354, 353, 350 |
| 16 MiB at 50 ms | 7.2, 7.1, 7.1 | 7.1, 7.0, 7.0 |
| Gbit/s over 3,000 circuits | 3.94, 4.62, 4.49 | 3.84, 4.90, 4.01 |
| Served of 130,000 visits a minute | 100%, 100%, 100% | 100%, 85%, 32% |
| The host's µs for each | 526, 455, 526 | 468, 691, 899 |
| Joined in a minute, when offered 180,000 | 107,000, 112,000, 101,000 | 130,000; not run; not run |

So the relay's gain on the Xeon **did not show here**, and the stream at 50 ms was 1 to 2% slower through SOCKS.

The same again with 39d3e624, four runs each:

| | 0.4.1 | 39d3e624 |
|---|---|---|
| One stream by SOCKS with no delay, MiB/s | 282, 318, 317, 312 | 326, 296, 336, 288 |
| At 50 ms | 6.89, 6.77, 7.02, 7.16 | 6.94, 7.05, 7.10, 6.94 |
| Gbit/s over 3,000 circuits | 5.02, 4.25, 4.63, 4.42 | 4.34, 3.13, 4.79, 5.09 |
| The host's µs for each of 130,000 visits a minute | 451, 531, 449, 468 | 538, 528, 575, 462 |
| Served of 180,000 | 93%, 83%, 98%, 95% | 90%, 78%, 95%, 99.9% |

A stream is as quick as it was. **The host's median is 16% worse** at 130,000, though the runs overlap.

## What stands in the way

| Goal | The limit |
|---|---|
| 7 ms for a visit | 124 wake-ups at relays. Their kernel, curves and ciphers alone are 5 ms here, and the two ends' curves 2 more. Only fewer messages help |
| 180,000 visits a minute, or 333 µs each | Nine agreements at 31 µs and five key pairs at 11 are 335 µs on this processor. At 24,000 a minute the curves and ML-KEM were 41% of a host, the kernel 17%, and nothing else over 2.2% |
| 6 Gbit/s | Missed on the EPYC. On the Xeon, runs of the new code gave 4.7 to 7.6, by how busy its neighbours were. The cipher is 44%, and the kernel about 18% |
| 450 MiB/s | The host's thread, of which the cipher is 51% and the kernel 22%. With no code of ours and no copy it would be 1.37 times as fast, or 410 where it is now 300. The rest needs sealing on other threads |
