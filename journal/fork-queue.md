# A flood's forks wait for spare bandwidth

**The problem.** A flood that pays no work filled the relays' own lines. Guards passed on forks until their line queued, and each guard is also other origins' vanguard, so honest visits waited in the same queues.
[The lottery](passes.md) hears only of full middles, which such a flood never reaches. With 100 links, a third to a half of the honest visits failed, some with a false `timeout` or `no_quorum`.

**The choice.** `ForkQueue` passes forks on from spare bandwidth, the lightest source first, and new trunks behind all other forks. It needs nothing of the origin, and so no capability. [The rules](../docs/protocol/overload.md#origins-forks) are in the manual.
All figures are simulated, and are the share of honest visits served. One seed differs from the next by about three points, so a smaller difference below is not shown to be real.

## The result

| Seeds 31 to 33, not tuned on | Served | Before, on seeds 1 and 2 | Goal |
|---|---|---|---|
| `flood-8-links` | 100, 100, 100; p50 0.8 s | | 99.9; 1.2 s |
| `flood-100-links` | 96.6, **91.3**, 95.2 | 76, 52 | 95 |
| The same from 20 s on, together | 98.3 | | 99 |
| `flood-8-subnets` | 97.5, **94.7**, **94.8** | | 95 |
| `flood-400-links` | 93.7, 90.3, 89.1 | 66, and one that could not start | 81 |
| No flood: 30 visits a second to 120 services, on the same relays | 96.7, 98.6, 96.9 | 86, 82 | |

Those runs had the [unmerged patch](#the-fifth-promise) for busy. Without it, and after other changes on main, the same seeds gave 93.5, **88.9** and 96.9 from 100 links, 95.7, 97.5 and 97.4 from eight subnets, and 93.0, 91.6 and 95.6 from 400.

The tool now starts after 10 s though some of its clients are not ready. A lone client that asks too much of a thin guard is served 485 visits, for 595 with no queue, and visits beside uploads 1,631 for 1,266. Those two are of a slightly earlier build.

## The first version

Each source had eight free forks, and all others waited in one queue. A trunk cost 16 cells of spare bandwidth.

| Honest visits | 0.4.1 | With the queue |
|---|---|---|
| `flood-8-links`: served; p50; p99, s | 99.2 to 100%; 0.9 to 1.8; 2.9 to 14 | 100%; 0.75 to 0.78; 1.1 to 1.5 |
| `flood-100-links`: served | 44, 67, 70% | 94.7, 96.0, 98.2% |
| The same from 20 s on; p50, s | 33 to 66%; 15 or more | 98.8, 100, 100%; 0.8 to 1.2 |
| The same: `timeout`, `no_quorum` and `rendezvous_failed` | 17 to 35 | 0 |
| From 400 links | 65, 67%, and one flood that could not start | 55, 72, 77% |

### What each of its parts gained

These are of `flood-100-links`, on seeds 1 to 3 unless a row says otherwise. One seed differs from the next by about three points.

| Variant | Served | |
|---|---|---|
| Four free forks, and one in 2 s, as in the trial | 92 to 95% | One seed stayed at 91% after 20 s |
| **Eight, and one in 4 s** | 94 to 97% | All three reached 99% from 20 s |
| Twelve in 4 s; sixteen in 8 s | 92 to 95%; 93 to 95% | The flood's first burst is longer |
| The echo does not tell of the wait | 81 to 90% | Origins go on filling their pools |
| A fork costs 2 cells of spare, or a quarter, for a half | 90 to 95%; 92 to 94% | No gain |
| Forks wait 5 s for 2.5 | 93 to 95% | No gain, and a higher p50 |
| Only 75% or 50% of the limit counts (seeds 11 and 13) | 88 to 96%; 64 to 70% | A wrong guess. With no spare at all, hosts and clients have only their free forks |

It cost a heavy honest client 28%, because those 16 cells were charged on top of the cells that were then sent. Counting by source showed three more faults:

- **It starved the host,** which is the heaviest source at its guard, whenever vanguards' traffic filled that line.
- **Two fifths of a flooded guard's line went uncounted,** on refusals and echoes.
- **Free forks were the flood's best weapon.** 400 links have 3,200 at their start.

Its "eight subnets" were also no such thing: each simulated node counted as a subnet, so all honest clients were one source. A flood now takes `subnets`.

## From there

Each row adds to those above it, unless it is marked. These are means of two or three seeds from 1 to 8, on a main that changed meanwhile. A search over some 50 random settings found the third and fourth rows.

| Change | 100 links | 400 in eight subnets | 400 | |
|---|---|---|---|---|
| The first version | 93 | 70 | 63 | |
| Alone: count refusals and echoes | 88 | 68 | 49 | Honest clients then found nothing spare |
| Alone: send a refused link's cells as bulk | 87 | 66 | 50 | |
| Only new trunks wait, none is free, and an asking is remembered for 8 s | 93 | 94 | 90 | But a flood that keeps its trunks passes: 65%, for 51% with no queue |
| Other forks wait too, in one queue with the trunks | 89 | 75 | 53 | The host starves again |
| They have their own queue, and a reserve | 95 | 95 | 91 | A flood that keeps its trunks: 77% |
| 70% of the line, and a steeper surcharge | 99.5 | 96 | | **False `offline`** under an honest surge |
| Trunks wait 12 s for 2.5, in virtual time | 97 | 98 | 78 | The surge: 94% for 81. Still `offline` |
| Contention sets the least lottery | 92 | 94 | 85 | No false error. The surge: 99% |
| A new link starts behind | 96 | 95 | 93 | This favours us, since the flood's links are new |
| Without the wait in the echo | 95 | 92 | 90 | For 97, 94 and 93. It stays |
| An origin's link has turns of eight cells | 95 | 99 | | For 93 and 96. **Not kept:** visits beside uploads fell from 1,631 to 711. [The patch](fork-queue-turns.patch) applies to the commit that added it |
| 70% whenever a trunk waits at a shared guard | 98 | 99 | | With those turns. From 8 links, 100% for 99.1 |
| Alone: a fivefold reserve for all light sources | 84 | 87 | 73 | It cured a starved fetch, so a narrower form stays |

**The false `offline`.** A host left a late guard, closed its circuits, and then got no trunk from the other for 40 s: each refusal brought a retry, and each retry made it a heavier source. An origin already neither leaves nor joins a guard that rations, so contention now says that.

## The fifth promise

The tool gave up 12 s after it had begun an introduction, so one that had waited at its own guard passed for one that a point had left unanswered. It now counts from the point, and tells apart those that never left. Tracing the rest found:

| Seen | Cause | Cure |
|---|---|---|
| `gone` | The tool's own name for a point's "unheard, and slow" | Counted as unheard |
| `unheard`, from a host that spoke 50 ms before | Its line was full, so it had not yet said so, and the point held less than its credit | Ten that wait together are a lack of room, and so busy |
| `rendezvous_failed` | The host's own guard or vanguards had refused all three circuits | Busy. It remains if later hops refuse them |

**The last two cures are not merged.** [Their patch](fork-queue-busy.patch) applies to the commit that added it, and the results above were measured with it.
With it, `SlowGuard.AHostThatStaysWithItServesOrIsBusy` met a seed on which no visit was served, which is untraced. In another build `SlowGuard.VisitsCanTimeOutIfAGuardIsMarkedDownAgainAndAgain` found no timeout in its 96 seeds.

The 137 of [the whole target](whole-target-0.4.1.md) left no logs, and are not traced. Short bursts on real processes, on four cores and before these changes, gave no honest `overloaded`, and lost 212 rendezvous circuits of 12,500.

## What is left

- What fails is `overloaded`, mostly 10 to 20 s into a flood, while its first circuits reach the host and the host's guard is full.
- A flood that keeps its trunks looks like a host, and gets a host's reserve at every guard.
- A vanguard passes on all that listed guards send it, ahead of its own users.
- Refusals for lag and weighted lanes were not tried again. Without the refusals for a link's delay, 100 links gave 89% for 94, on an early version.
- A bridge's circuits, and the measured rate, go through the queue, but no flood was run against either.
