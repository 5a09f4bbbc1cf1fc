# The whole target again, with slow relays

**The question.** [0.5.0](whole-target-0.5.0.md) served 99.89% with a p99 of 4.05 s on 490 workers. Do the cures for overloads and starved guards, and the work on the tail and on each visit's cost, bring that to 99.9% and 2 s on as many workers? If not, which relays did the slow visits meet?
One machine cannot say: the tail comes from machines that the hypervisor starves, and the whole takes 800 cores. Nor can a tenth, which passed where the whole then missed. So tenths only rehearse, and show where the slow visits go.

**It meets three Musts of five. The p99 misses by 0.05 s, and 122 introductions had no answer. Most of the gain may be the machines':** the hypervisor took 1.7% from the median worker, and 10% in 0.5.0's run. One run on each cannot part the two.

`whole-target:slow-490` ran once, at e876bb07, on 499 virtual machines 50 ms apart, with BBR. Traffic crossed tunnels in user space, and processors differ. It took 500 core-hours, and was not void. The cut began 2 s late.
One of its cures, for a host with one silent guard and one full, has since been [taken back](bugs/guard/bursts-reach-the-third-guard.md).
Here are [the report](scale/whole-e876bb07.json), [its slices](scale/whole-e876bb07.csv) and [where its time went](where-the-time-goes.md#the-whole-after-the-work-on-its-tail).

| | 0.5.0 | Now | Must | Goal |
|---|---|---|---|---|
| Served | 99.893% | 99.968% of 3,284,720 | 99.9% | 99.99% |
| p50, s | 1.15 | 0.98 | 1.2 | 1.0 |
| p99, s | 4.05 | **2.05** | 2 | 1.6 |
| The cut's worst slice, s | 6.1 | 3.39 | 5 | 3 |
| Introductions silent; lost | 4,484; 721 | **75; 47** | 0 | 0 |
| Packets; handshakes a visit | 300 | 273; 17.4 | | |
| A visit's CPU in clients; relays; hosts, ms | 8.7; 18.4; 4.6 | 7.7; 16.1; 3.8 | | 12.3 in relays |
| Workers that were full, at any time | 5% | 1.4% | | |

**It broke the fifth promise** (`answered_once`), and no other rule. No byte was wrong in 5.7 million checks, no fetch was old or failed, nothing crashed, and none of 318,730 chat messages failed. Every client had joined by -30 s.
Two more of the scenario's goals were missed: the worst slice before the cut had 3.17 s, for 3, and every slice was under 2 s only 80 s after the cut, for 60.

## Where the slow visits went

Each is counted at the first place on its paths that was *faulted* (throttled, frozen, killed or cut off) or *full*. The counts are [weighted samples](slow-visits-by-position.md), and the report has each place apart.

| The first such place | Failed | Over 2 s | Share of the quick visits that met it first |
|---|---|---|---|
| The client's or host's own machine, full | 118 | 8,825 | 2.3% |
| The client's guard, faulted | 123 | 6,511 | 0.4% |
| The client's guard, full | 178 | 4,735 | 0.9% |
| The host's guard | 525 | 1,263 | 0.5% |
| The host's circuit to the point | 63 | 5,604 | 2.7% |
| A vanguard at either end | 5 | 3,134 | 1.6% |
| Any other relay | 24 | 2,690 | 10.5% |
| None of these | 5 | 2,619 | 81% |

So "none of these" is now 7% of the slow, where it was a quarter.

### The p99

1% is 32,847 visits, and 36,400 were slow or failed. So the miss is 3,600 visits, and each of these is more than that:

- **Ends on full machines: 8,800.** No path goes around them. The clients of one machine, which lost about 64% throughout, had 2,700.
- **Clients with a faulted guard in the cut's first 50 s: 4,100.** An idle client learns of that only by its visit, or from a settled roster. It then needs its grace, a trial and a new stem, which [ends near 2 s](quicker-moves.md). A shorter grace has surges show more clients to their second guards.
- **A faulted relay between a host and its point: 5,200.** Most fell in the first 50 s, before the throttled relays' marks had settled, and in the cut's first 50 s. A seldom visited service learns of such a circuit only from a visit.

The slices from 200 s on, with no new fault, had 1.7 to 2.0 s. So 1.6 s needs more than these.

### The failures

- **544 of the 1,041 were one host's `busy`.** At about 45 s it left a guard whose machine was well, and we do not know why. Its second guard was on the machine that lost 64%, and it stayed there to the end. That is a false error, and an open bug.
- **380 were `overloaded`,** nearly all at a client whose guard was full or faulted, or whose own machine was full.
- **115 were `timeout`,** at 58 hosts, and 86 of them in the cut's first 50 s. Three in five had a faulted relay at the point or between it and the host. We did not record their later tries' points.
- Two visits and two lookups of dead addresses got `no_quorum`. Each of the visits had a faulted pin, so that error probably blames the wrong party.

### The introductions

Of the 210 that were missed or answered late, all but two were sent in the first 50 s. No flooder's guard was at fault, as one was last time.

- 75 were silent for 12 s. A point had accepted 61 of them, so they waited between it and the host, or for the host's join. The other 14 had been sent, with no word from a point. The tool counts one as silent at its point, and two more as answered too late by theirs.
- 47 were lost, most of them on the way to one point, which was throttled.
- The flooded host's guard and vanguards were well. But 71 of its 198 slow honest visits in that time met a throttled middle between it and a point, and one of its eight points had 3,270 of the flood's 5,788 repeats.

So we take the cause to be throttled middles, which are drawn until their marks settle. A host does not leave a circuit that a flood may be filling, unless another point is prompt. The flood's tool [waits such relays out](silent-introductions.md), where a visit hedges: all 6,682 honest visits to that service were served.

## What each change gained by itself

Each entry has its method and its worse runs. Only the first two rows have figures from real processes.

| Change | Gain | Cost |
|---|---|---|
| [Hubs and fewer audits](publishing-through-a-hub.md) | A publication takes 126 packets, and not 237. With its audits that is a third at this period of 600 s, but 71% at four hours | A hub can delay one by 15 s |
| [Less work for idle links](wake-ups.md) | Two fifths fewer calls for `TCP_INFO`, and no time that shows. Batches made relays slower | |
| [Quicker moves from late pins](quicker-moves.md) | Slow visits at hosts' pins, 544 to 305 | A surge serves 2% fewer |
| [Detours round a slow way to a point](held-up-visits.md) | Those slow visits, 305 to 11 | |
| [A hedge for a request](held-up-visits.md#the-requests-hedge-in-a-surge) | Slow requests on open sessions, 252 to about 30, in its first form | A surge serves up to 2% fewer |
| [Shedding at a short queue](room-elsewhere.md) | 12% fewer slow visits | A surge serves 3.5% fewer |
| [Points that lag answer at once](silent-introductions.md) | Late replies, 88 to 11 | More tries are told `unheard` |

| Together, simulated, one run a seed | 978b29b6 | e876bb07 |
|---|---|---|
| `starved-machines`, seeds 1 to 6: well visits' p99, s | 4.09, 3.27, 3.61, 3.56, 3.90, 2.90 | 2.40, 2.31, 2.40, 2.87, 2.86, 2.37 |
| Those that failed | 0, 6, 1, 2, 1, 1 | 0, 2, 1, 4, 1, 1 |
| False `busy` on seed 3, for hosts on starved machines | 42 | 52 |

Seeds 1 to 4 were tuned on. On the fresh seeds 501 to 503, the p99 went from 3.22, 2.17 and 2.53 s to 2.64, 1.96 and 2.06 at 3b6d9105, where seed 13 fails 2,109. **The goal of 2 s there is missed.**
`stays-overloaded` on seeds 61 and 62 served 150 and 148 a second through its surge, with worst slices of 95 and 97, and broke no promise. Halfway through these changes (81d1f47f) that was 146 and 145, with 102 and 107. Before them, three other seeds had 124 to 147, with 77 to 110.

## The tenths

[One on 45 workers](scale/tenth-65469967.json), before any change, had a p99 of 1.44 s, with 2% taken from its machines. A tenth shortly before 0.5.0 had 2.3 s on as many, with 12% taken. So the day's machines decide much.

We then ran two side by side, before and halfway (81d1f47f), and took 55% of the CPU from two workers of each at a time. **That comparison failed.** The newer had the worse p99, 2.21 s against 1.79, but its workers were full in 69 slices, against 42.
The hypervisor took up to 79% from some of them, and our own loops left a machine only just full. What does compare is 261 packets a visit against 277, 17.3 handshakes against 18.6, and 13.4 ms in relays against 13.5.
So the changes' gain for the tail is shown only in the simulation. A fair trial would run both builds in turn on the same machines, and take 70%.
