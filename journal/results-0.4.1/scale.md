# Scale

This page left the manual in 0.5.0, and its figures are of the builds that it names. [Performance](../../docs/performance.md) has today's.

The target is 3,000 relays, 400,000 services, 1.5 million clients and 10,000 visits a second, with a 50 ms round trip between machines.
**On 450 workers, with 2% of the relays throttled, it breaks no promise and misses both goals.**

## The largest runs

Each was made once, on virtual machines 50 ms apart, with a cut of 3% of them. Times are to the first byte, and a failure is infinite.

| Run | Machines | Success | p50; p99, s | Packets a visit |
|---|---|---|---|---|
| The goal | | 99.9% | Any; 2 | 240 |
| `whole-target:slow-450`, at 01474a82 | 459 | **99.66%** | 1.31; **6.74** | **302** |
| `whole-target:slow-tenth`, a few commits earlier | 54 | 99.998% | 1.15; **2.30** | **269** |
| `whole-target`, with no throttled relay, on 0.4.1 | 609 | **99.85%** | 1.04; **2.88** | **324** |

The whole is short of CPU on 450 workers. At any time about a tenth of them were full, having lost half of their time to the hypervisor, and most slow or failed visits had an end or a guard on those.
The journal has these runs (`journal/whole-target-0.5.0.md`, `journal/where-the-time-goes.md`, `journal/whole-target-0.4.1.md`).

## Budgets

| What | At most | Measured |
|---|---|---|
| An idle service, in its host | 50 KiB | 24 and 27 KiB, with about one session each* |
| 2,000 services reachable after the start | 60 s | 15 s, in 0.5.0 with 40 relays and the host on four cores (the rig's `start`) |
| An idle client, resident | 10 MiB | 9.4 MiB at the median. **10.1** in one sample of 1,700 |
| An idle client's traffic, without TCP's headers | 1 KB/s | 131 and 155 B/s* |
| A relay with 3,000 links | 100 MiB | 80 MiB at most, with 4,000 links and up to 42,000 circuits |
| Publishing in any 10 s, over its window's mean | 3 | 1.07 |
| CPU for a visit, at full size over a tenth | 1.5 | 1.18: 25.6 against 21.7 ms in relays, clients and hosts. Whole machines took 72 against 62 ms |

These are from 0.1.0 at the whole target (`journal/scale.md`), on 304 machines, before a cut. A star marks two runs of two minutes on one machine, with 3,000 relays, 2,000 services, 500 clients and 20 visits a second.
There a service's memory is its host's, less that of a host with one service.

## The next bottleneck

**A cut nearly doubles the packets for 10 to 20 s, and a network with no room for that serves few visits until it has caught up.**

Against that, relays [measure their lag](../../docs/protocol/link.md#lag), keep their links under [one window](../../docs/protocol/link.md#the-shared-window), and
[refuse new circuits](../../docs/protocol/overload.md) early. Hosts and idle clients hold back their upkeep.

The scenario `collapse` tries such a cut, with 290 relays on machines that can send 1,600 packets a second, where calm traffic is about 900.
In `scripts/simulate collapse`, seeds 1 to 3 serve all but one of 38,444 visits, and no owed fetch fails. One slice misses the goal for p99, with 2.3 s.

## Running it

The scenario `whole-target` takes 609 machines, and `whole-target:tenth` 59. Their cases with slow relays take 459 and 54. `scale` is a longer run, on 308. [The rig](../../docs/development.md) says how to start
them. Delay is yours to add, and so is cutting off the last 3% of the workers. The report's status is 1 if the target was missed.

Clients and hosts are in crowds, whose clients share one verified roster, a thread for puzzles and a memory budget. Their keys
are no secret, so they work only on test networks. To rehearse on one machine with about eight cores:

    sudo scripts/rig run scale:rehearsal

The traffic and most groups are [those of any scenario](../../docs/development.md). It adds two groups:

| Group | Is |
|---|---|
| `flooded` | Honest visits to the service that `tools/flood` attacks, without work |
| `witnessed` | Cold visits through an ordinary `client` to an ordinary `serve`. The checker judges those hosts' publishes and fetches, and not the crowd's. |
