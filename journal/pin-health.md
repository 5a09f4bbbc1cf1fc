# One view of each pin's health

Figures are simulated unless they say otherwise. "Before" is 2cc9557f (0.4.1).

## The problem

On 609 real machines, 0.4.1 served every one of 600,000 visits while all machines were well. While one machine with five pinnable relays was starved, 0.33% failed, for minutes.
That is over twenty times what 18 dead machines cost. In simulation, slow guards caused 97% of such failures: a client had no rule for one, and a busy host stayed on its own.

## The earlier trials

[slow_trials.patch](slow_trials.patch) and [silent_trials.patch](silent_trials.patch) apply to 2cc9557f. They are throwaway code, switched by the environment, and were never run together.

| Failed; p99, s | Before | A score for lateness | With the relay's own word too |
|---|---|---|---|
| `slow-machine` | 3.6%; ∞ | 0; 2.3 | 0.01%; 2.0 |
| `slow-relays` | 1.9%; ∞ | 0; 2.5 | 0; 1.6 |
| `lossy-relays` | 0; 1.9 | 0; 1.7 | 0; 1.4 |
| `surge-small`, served a second | 89.5 | 83.4 | 81.9 |

Alone, on `slow-machine`, the client's second guard left 1.7% failing, the host's 0.8%, and avoiding vanguards 1.9%.

| Tried there | Result |
|---|---|
| Whichever guard answers sooner | A visitor's load moved the host in 15 runs of 20 |
| The score alone | In 1 of 20, with a host short of CPU |
| Dialling a host's second guard at need | A visitor could cause the dial in 12 of 20 |
| The relay's own word | A flood moved the host in 4 of 4, so it is not shipped |
| Late signals from hops and points, with a standby after 0.8 s | With 3% silent, the p99 at the fault fell from 5.1 s to 3.1. With 10%, from 13.0 to 5.5 |
| A standby after 0.42 s of silence | 719 guards were left in `surge-small` |

## What was built

`PinHealth` judges, `PinChoice` decides where work goes, and `Failover` gathers the evidence, with `PinLoad` and `PinTrial`. [The protocol](../docs/protocol/circuit.md#a-late-pin) has the rules.
One procedure serves guards and vanguards, at hosts and clients. `GuardWatch` and `VanguardWatch` now only probe for silence.

| Whole run: failed; p99, s | Before, seeds 1 to 6 | Seeds 4 to 6 | Seeds 7 to 10 |
|---|---|---|---|
| `slow-machine` | 0.02 to 8.9%; 7 to ∞ | 0 to 0.01%; 1.7 to 3.5 | 0 to 0.09%; 2.8 to 4.3 |
| `slow-relays` | 1.1 to 2.8%; ∞ | 0; 2.3 to 4.4 | 0; 2.6 to 4.3 |
| `lossy-relays` | 0; 1.6 to 1.9 | 0; 1.6 to 1.8 | 0; 1.5 to 1.6 (three seeds) |
| `silent3-light`, p99 of the worst slice | 0; 4.3 to 5.4 | 0; 2.6 to 3.6 | 0; 4.0 to 6.6 (three) |
| `silent10-light`, likewise | 0 to 0.11%; 6.3 to 9.0 | 0 to 0.04%; 4.6 to 5.6 | 0 to 0.02%; 5.4 and 6.4 (two) |

Only seeds 1 and 2 were tuned on. Seeds 4 to 6 ran before the dial was judged first. Seeds 7 to 10 ran after, and with the rules that make upkeep yield. Seed 4 of `slow-machine` hits a host's guard, and went from 8.9% to 0.

| Elsewhere | Before | After |
|---|---|---|
| `calm`, packets a visit | 347, 328, 343 | 354, 334, 348 |
| `cut-small`, p99, s | 3.5, 4.4, 4.3 | 2.4, 2.7, 2.6 |
| `collapse-small`, served | 1,638, 1,928, 1,812 | 1,708, 1,895, 1,645 |
| `surge-small`, served a second, seeds 1, 4, 5, 6 | 91.2, 73.5, 90.6, 89.3 | **86.8, 76.2, 85.3, 84.3** |

So the failures are cured, the tail is not, and a surge costs about 5%. The large `cut-*` and `surge*` scenarios were not run.

## Steps, and what failed

| Step | Result |
|---|---|
| An echo to the vanguard as each visit begins | `surge-small` fell to 70, with 3,300 trials of vanguards whose guards were what was late |
| Waiting for the guard's echo before such a trial | 83 and 76, on seeds 1 and 2 |
| Sending that echo only after a prompt guard's | 86 and 83. With no rule for lateness at all, 89 and 86 |
| A client's limit of 400 ms, to spare the surge | 84 and 73, and the p99 of `slow-relays` rose from 2.3 to 5 |
| No trial for 750 ms | No gain. Guards take seconds to begin rationing, and a thousand clients dial meanwhile |
| Judging the dial before sending anything | Seed 4 of `surge-small` went from 51 to 76, and seed 6 from 79 to 84. Upkeep began to yield between those runs |
| A client's wait for an owed echo: 450 ms and not 700 | With pulses as below, half as many visits were slow for their client's guard in `silent10-light`. `surge-small` was the same |
| Every vanguard pulsing | Slow visits at a host's vanguard fell from 13 to 3 in two runs, for 2% more packets. Not kept |
| Loss of 0.5% on every line (`lossy`) | One client moved its guard in 600 visits, and the p99 stayed at 1.5 s |

## An origin's own load

`own_load_test.cpp` has six loads on a host and five on a client. On 20 seeds each, none moved a guard or a vanguard or caused a dial. That was before the dial was judged first; since then two seeds each have run.

- A quarter of the weight and a trial at twice the load were not enough. With relays that weigh seven times what they carry, a flood moved the host on seed 2: the stalled link carried 116 cells a second, and the second guard returned twice that.
  So the load must also be *usual*: under twice what was carried while the pins were prompt.
- A load that grows slowly becomes usual, and thinner lines leaked too. [Both are cured](bugs/guard/own-load-dials-second-guard.md), by testing a link's room.
- For a host that is short of CPU, four times its own delay in running is taken off each lateness.
- A host's idle second link backs off in a loss on its own line, as a dial does, and was blamed in 2 runs of 7. `PinLoad` now looks at the other links for it.
- On links of 250 ms, an echo waited a round trip behind its own client's slow start, and clients left sound guards: up to 17 moves and 17 failed visits in 800. Three round trips are now excused for what a link has over 50 ms, and none moved on six seeds. So a far pin must be later before it is left. The eleven loads were not tried on long links.
- The queue that an echo states is left out, since a guard that holds a heavy link's forks reports the origin's own doing there.

## Delaying a guard from elsewhere

`delayed_guard_test.cpp`'s attacker visits twice a second, times one session, and adds a delay to the guard's machine. Each cell is the runs of 8 in which the host moved, when the delay lasted 1.5, 3 and 10 s.

| Delay, ms | 0.4.1 | Now |
|---|---|---|
| 5, 20, 50, 80 | 0, 0, 0 | 0, 0, 0 |
| 150 | 0, 0, 0 | 0, 1, 8 |
| 400 | 0, 0, 0 | 0, 8, 8 |
| 800 | 0, 0, 5 | 0, 8, 8 |
| 1,500 | 6, 6, 7 | 7, 8, 8 |

Timing the session confirmed the guard in every run of both releases from 5 ms for 1.5 s, and in none with no delay. So a move is no cheaper a test. These lines have no jitter, which favours timing.

A hostile second guard delays the first whenever the host is there. Over 560 s, on three seeds:

| Delay, ms | 0.4.1: the host is away; the first is delayed | Now |
|---|---|---|
| 150 | 0; 100% | 97 to 98%; 2.3 to 3.4% |
| 1,500 | 97%; 3% | 98 to 99%; 1.4 to 1.8% |

So it gains the same as before, for a tenth of the delay.

## The surge

The cost was the dials. In the first 25 s, clients made 1,000 to 2,600: each one's first echo was owed for 450 ms, so it had not yet heard that its guard rations.

| `surge-small`, served a second | Seeds 1 to 6 | Mean |
|---|---|---|
| 0.4.1 | 91.2, 89.7, 87.7, 73.4, 90.7, 89.3 | 87.0 |
| With dials | 83.5, 84.5, 80.0, 62.9, 87.6, 82.2 | 80.1 |
| No client dials for lateness | 88.5, 88.5, 89.1, 78.6, 90.6, 85.4 | 86.8 |
| Nor sends a vanguard an echo as a visit begins | 89.1, 90.7, 85.2, 80.3, 93.3, 85.2 | 87.3 |
| With dials, and guards state a lottery of 1 in 256 after two words of a queue | 82.6, 83.3, 84.1, 69.1, 88.0, 81.9 | 81.5 |
| A slow dial is given up | 89.9, 84.4, 84.7, 76.4 | |
| That, the early lottery, and 800 ms for an owed echo (seeds 2 to 4) | 87.2, 83.3, 78.9 | |
| **A dial is given up if it is slow, or once the guard rations** | 85.7, 88.6, 83.6, 83.8, 88.7, 82.3 | 85.5 |

The early lottery was our first guess, and is in the same late answer. Seeds 1 to 4 were tuned on, and 5 and 6 ran on a slightly later build. `collapse-small` serves 1,701, 1,871 and 1,799, against 1,638, 1,928 and 1,812.

## A move that cost more than the lateness

On rented machines, relays are late in bursts of tens to hundreds of milliseconds, for tens of seconds. A host then left its guard, and closed every circuit to a point.
A service got one point back in seconds, and the others over two and a half spreads, which is minutes in a large network. Until then most of its visitors first tried a broken point.

Now a first hold for under 0.5 s of lateness moves only new circuits. One host has 800 services among 50 relays, and from 10 to 40 s its guard runs for 30% of each 330 ms.

| Seeds 2 and 3 | p95, s | p99, s | The worst slice's p99 | Packets a visit |
|---|---|---|---|---|
| All circuits leave | 1.64; 1.64 | 2.55; 2.79 | 4.02; 4.16 | 345; 340 |
| Those to points stay | 1.17; 1.24 | 1.71; 1.97 | 2.04; 2.52 | 318; 312 |

One pair of runs of 60 s on real processes, in which both hosts moved, agrees: the p95 went from 1.58 s to 1.14, and the p99 from 2.96 to 1.31. The later build also had other changes of that day.

Seed 4 of `slow-machine` and seed 5 of `slow-relays` are unchanged. A pin that gets worse keeps the points until it is silent, is marked, or is passed over again after one or two minutes.
Nobody has counted how often hosts moved on the rented machines.

## Two smaller faults

- **A dead guard passed for a queue for 20 s,** if a host's echo had been late under load. But an echo also waits in the host's own socket. Now only TCP's round trip counts, and `OneThatDiesOnALoadedLineIsStillLeft` passes on 6 seeds of 8, from 2. Downloads moved no host on 20 seeds.
- **A middlebox that answers TCP's handshake** halved the quickest round trip, since that began as half of the dial. An origin now times its own handshake, and lowers that by any answer.

## What is left

`positions` in the report shows where the tail is. In the runs with a p99 over 3 s that were looked at, most slow visits met the relay as a middle, a point or a rendezvous point, where no pin's health helps. Late signals are the tried answer.

But pins alone keep the p99 over 2 s. On four seeds of `slow-machine`, 1.6 to 2.3% of all visits were slow with the relay as a guard or vanguard, and about a third of those as the client's guard. Each client finds out for itself, in its first visit.
After the changes above, seeds 4 and 8 fail no visit, with a p99 of 2.4 and 3.0 s.

On an idle network with links of 250 ms, some visits fail as `busy` or `overloaded` in 3 runs of 40 fresh seeds, against 1 for 0.4.1. The mean p99 is 13.0 s against 12.9.
It is 1 of 40 if a client sends its vanguard no echo when a fork is slow, in `Circuit::measure_pins`. That is too few to tell, and its cost with slow relays was not measured, so it is not in.
Keeping such echoes out of the usual pace cured 7 of 9 bad seeds, and did nothing on fresh ones: any change moves a seed that was picked for being bad.
The allowance for long links came after all the figures above. With it, seed 7 of `slow-relays` has a p99 of 3.8 s and seed 8 of `slow-machine` 2.9, with no failure.

The mechanism grew from 1,155 lines to 1,685, and by 200 more for the leaks. `StallCheck` is gone, with two timers: `PinLoad` says what own load explains, and `PinHealth` alone holds who is silent.
`GuardWatch`, `VanguardWatch` and one heartbeat in `Origin` stay, to send the probes.

## Smaller choices

One of the first two guards that answers after the other has taken over for its silence is passed over, as a late one is. A slow guard answers as soon as it has been left, so that answer proves nothing.
