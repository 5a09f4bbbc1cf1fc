# Late signals, and one owner of hedges

[The protocol](../docs/protocol/late.md) has the rules. Figures are simulated unless they say otherwise. "Before" is cc519e25, which has [pins' health](pin-health.md).

## The problem

Under 0.1% of visits failed, and every goal for the p99 was missed. In the worst runs most slow visits met the bad relay as a middle, a point or a rendezvous point.
A client in a crowd waits 0.6 s for a point and 1.2 s for a greeting, since it cannot tell a dead relay from a full network. One hedge then passes 2 s. A relay has the samples that a client lacks.

## Results

The machine was too busy for ten seeds. None of these was tuned on. The ranges before are of seeds 4 to 10, from [pin-health](pin-health.md), and were not run again.

| p99, s | Before | Seeds 5, 6 and 7 | Goal |
|---|---|---|---|
| `slow-machine` | 1.7 to 4.3 | 1.88, 1.88, 1.88 | 2 |
| `slow-relays` | 2.3 to 4.4 | **2.44,** 1.91, **2.07** | 2 |
| `lossy-relays` | 1.5 to 1.8 | **1.95, 1.64** | 1.5 |
| `silent3-light`, the worst slice | 2.6 to 6.6 | 2.45, 2.45, **6.71** | 3 |
| `silent10-light`, likewise | 4.6 to 6.4 | 4.26, 4.38 | 5 |

At most 0.054% failed. The 6.71 is a host's frozen guard.

| Elsewhere | Before | After |
|---|---|---|
| `surge-small`, served, seeds 5 and 6 | 5,989; 5,845 | 5,910; 6,086 |
| `collapse-small`, likewise | 1,716; 1,694 | 1,725; 1,688 |
| `cut-small`, p99, s | 2.39; 2.90 on seeds 1 and 2 | 1.88; 1.99 on seeds 5 and 6 |
| `calm`, packets a visit, seeds 1 and 2 | 354; 334 | 352; 333, on an early build |

The later build has other changes of the same day. `cut-packets` was not run.

On real processes, the rig's `throttled` ran three times on four cores of a busy machine. The loads differ, so they prove less than they seem to. `churn` and the yardstick's `freeze` were not run.

| In order | The machine's load | Failed | p95; p99, s |
|---|---|---|---|
| After | 206, and the rig found every machine starved | 3 of 3,604 | 3.19; 11.48 |
| Before | 109 | 2 of 3,480 | 4.02; 7.17 |
| After | 34 | 0 of 3,507 | 1.22; **2.13** |

In the last, 46 of the 53 visits over 2 s had a throttled guard. Relays keep quiet while they lag, so a starved network gains little.

## Steps

Tuning runs last 30 s, on seeds 1 to 4. Each cell is one run unless it says otherwise.

| Step | Result |
|---|---|
| Signals from middles, vanguards and points, with two hedges for a late point or host | `silent3-light` seed 1, the slice after the fault: 3.79 s to 2.07 |
| Telling visitors who wait at the point too; a first resume after 1.1 s and not 2.3; checks of points; the guard's signal | `silent10-light` seed 1, the two worst slices: 4.74 and 5.06 to 3.57 and 3.97. These went in together |
| The guard's signal alone, six runs | Slow visits at a client's vanguard fell from 105 to 50, and the p99 by 0.02 to 0.3 s |
| Fixed waits, hushed only by lag and false alarms | **`collapse-small` served 1,673 against 1,769,** over four seeds, and its p50 rose from 1.6 s to 2.5 |
| A margin of eight mean queues, no ping while alarms are false, checks only for popular services | 1,724, with a p50 of 1.6 to 1.8. The tail's gains stayed |
| The same, without the quicker resume and the change of vanguard | 1,734, so those are not the cost |

## What failed, and wrong guesses

- A guard at its own bandwidth limit called vanguards late 430 times in 16 runs, since that queue is no part of its lag. Visits beside uploads fell from 1,170 to 1,022. Now that it keeps quiet they are 1,207.
- **A tenth of alarms false is far too many in a network that is nearly full.** A visit has seven waits, and a false alarm costs a stem. The pings for stems in stock alone added 3.5% to all packets. The margin keeps a relay well under that bound.
- The earlier trial pinged the middle at each first use, for 3% more packets. The answer is due one round trip later anyway, so the ping waits for that. It costs 70 ms when the middle is dead, and nothing in calm.
- A pool that dropped a stem on the guard's word never timed that vanguard, and went on drawing it. Keeping its trunk to time it did not help, since a clogged vanguard finishes none. The signal now prompts the ordinary probe.
- After a move, the old guard's last echo still set the colour's lag, and a hedge waited 9 s. A guard that has been left now teaches nothing.
- `Desk` forgets a delay on the way at a twentieth of real time, so it hid 1.5 s from a point with a hello every 30 s. `Point` keeps its own baseline, and resets it when a check passes.
- A point trusted a host's "behind" for ever, and one late hello makes a host say that. It now lasts 10 s.
- A hedge for a signal forks from the same trunk, which takes 0.15 s longer than a stem from the stock. That is the price of letting no later hop ask for another vanguard. The other way was not measured.

## Why real machines showed no gain

We traced every circuit of `throttled` on real processes, with [throwaway code](late-signals-trace.patch). `steady` had started, 719 of 728 waits for a stalled relay were told, and the budget refused no hedge.
This is one run of 3,648 visits on eight cores, with a p99 of 2.04 s. The simulation, which now has the same fault, gave 1.91 and 1.89.

| The stalled relay was | Visits | Over 1.6 s | p50, s |
|---|---|---|---|
| Nowhere | 3,142 | 2 | 0.98 |
| **The client's guard** | 53 | 53 | 2.00 |
| On the host's circuit to its point | 54 | 19 | 1.41 |
| The client's vanguard | 79 | 9 | 1.25 |
| On the host's join | 20 | 7 | 1.3 to 1.6 |
| A seat | 47 | 3 | 1.15 |
| The point | 46 | 2 | 1.43 |
| The client's middle | 115 | 2 | 1.19 |
| The rendezvous point | 52 | 2 | 1.22 |

On four cores the p99 was 3.0 s, and signals came after the client's own hedge. Those cores were starved only in the warm-up, when every relay dials every other. **A link kept the time of its dial as its quickest round trip,** since a relay seldom pings, and the relay's mean was made of those.
A cluster's warm-up is starved in the same way, so this is the likely cause there. It was not traced there.

| On four cores, one run each | A relay's wait: p50; p75; p90, s | Visits over 1.6 s at a point; a middle | p99, s |
|---|---|---|---|
| Before | 0.11; 0.20; 0.70 | 21 of 63; 25 of 236 | 3.00 |
| With TCP's round trip and the answers as bounds | 0.10; 0.11; 0.12 | Under 2; 3 of 117 | 2.25 |

Two more pairs on four cores ran alternately, with [the guards' fixes](bugs/guard/back-to-a-stalling-guard.md) in too. The p99 went from 2.24 and 2.18 s to 2.14 and 2.08, and the p95 from 1.44 and 1.58 to 1.36. So the gain depends on how starved the start was.

On seeds 5, 7 and 9, `collapse-small` serves 4,918 visits in all with those changes, and 4,905 with them switched off. A build from earlier that day served 5,150, and the difference was not traced.
Against that build, `surge-small` serves 1.3% fewer on five seeds, and 3.7% on the worst.

TCP's round trip alone would be next to nothing behind a proxy, so it counts only down to the relay's mean.

Three ideas were dropped on paper.

- **Saying at once that a link is already late.** Among 3,000 relays a pair sees a handshake about once a minute, so it would seldom know.
- **A hedge that reuses the lookup's stem** saves 0.15 s, and shows one middle both the seat and the point.
- **A quicker second guard.** Its 2.0 s is 0.5 of grace, 0.2 of trial, 0.25 to 0.35 for a stem, and the visit. Overlapping the trial saves only its echo, 0.05 s. A shorter grace is within one lost packet, and each dial shows the client's address.

## Replacing a slow point

A visitor can fill the host's line, its pins and its circuit to the point, and each makes hellos late. So a late hello only prompts a check. The circuit is given up if a probe is overdue while an echo to its last pin is prompt and under five hellos have come.
The point goes only if a second circuit fails too. Whoever can slow the point's relay itself can still cause that, from the old allowance. No rule for replacing slow points can prevent it.

## `Hedger`

It has the budget, the hold under strain, and each step's timer, rounds and limit. `Visit`, `StemCourier` and `Dial` give a `Hedger::Step` their work. `Search`, `StemPool`, `VisitCircuits` and `Contact` ask it, and still choose their own moments.

## What is left

- **Guards are now most of the tail.** A client leaves a silent guard after 0.7 s, and needs 1.1 s more, so any second delay passes 2 s.
- A host with few visits needs 3 to 5 s to notice a frozen guard, and its services have no point meanwhile. Only points behind both guards would cure that.
- A visit whose relay dies after the meeting takes 2.45 s. That is the p99 of the slice before a fault.
- A client cannot see a guard or vanguard whose queue comes and goes between two echoes.
