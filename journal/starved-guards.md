# Leaving a starved guard

All of this is a model's work, and simulated unless it says otherwise.

## The problem

At the whole target, four fifths of the failed visits had an end or a guard on a starved machine. `starved-machines` repeats that on 40 machines. Its *well* visits, about 20,400, have neither end on one.
At 3964cd80 (0.5.0), 781 of them fail on seed 5 and 3,402 on seed 13. Most seeds fail under ten.

The far side chooses an origin's load, so an origin stays with a late guard if that load could explain the delay. That rule is kept. What held each node:

| Case | Held by | Now |
|---|---|---|
| A new client | Nobody was waiting, and the stall passed for distance | [Fixed](bugs/guard/new-client-waits-for-starved-guard.md) |
| Seed 5 | The second guard's idle link was in slow start, and failed its trial | Fixed |
| Seed 6 | The load was 10 s old, and not yet "usual" | Fixed |
| Seed 13 | The first guard was silent, and the second late | Fixed for a guard that lacks CPU, and open for one that lacks packets |
| A heavy client | It asks for 1,470 cells a second, and a quarter of the weight is 625 | It must stay. What it lacks is an error in time |
| A host with `--loops` | No loop sees the others' load | [Fixed](bugs/guard/loops-stay-with-late-guard.md) |
| A colour's three guards are marked down | Nothing that we could repeat | Killed or frozen, the host drew a fourth and served every visit. That now has a test |

If all three run for 3% of the time, the host draws none and fails nearly every visit. That may be what was seen. They are late and not down, and lateness draws no pin.

## Rejected: both guards at once

[That patch](starved-guards-both.patch) applies to 3964cd80, and is switched by the environment. New circuits go to either of the first two guards, unless one is behind. These figures are an earlier study's, and were not measured again.

| Seeds 1 to 5, failed | Well | Others |
|---|---|---|
| 0.5.0 | 785 | 160 |
| Hosts only, an even split | 1,204 | 394 |
| Hosts only, by delay | 28 | 11 |
| That, and points leave a guard that is behind | 2 | 3 |
| The same, but the first guard unless it is behind | 35 | 112 |
| Clients too | 8 | 88 |

It works, but the second guard carries 37 to 55% of a calm host's joins, where it had none. That takes the risk from an attacker with 1% of the weight from 1.5% to 3%.
A visitor's downloads steer the shares. With points that leave, an idle host used 1,069 MB a month against 598. With clients too, `surge-small` served 48 to 94 a second against 105 to 108.

## The patch

This was its first form.

- A trial's bursts go on while they gain.
- Lateness is the guard's own while the load's peak is under 1.5 times what it lately *carried* promptly, where today its present rate must be under twice its mean.
- The room that a test showed fades, to a third in a minute, so a busy link is tested again.
- Once one of the first two guards is down or has been silent for 2 s, the third stands in for it in a trial.

What counts as carried decides most. *Least* is the least rate in 2 s of prompt answers, and *most* the greatest. Each fades as the room does.

| `starved-machines`: well visits that failed | Before | Least, against the present rate | Least, against the peak | **Most, against the peak** |
|---|---|---|---|---|
| Seed 5 | 781 | 1 | 0 | 0 |
| 13 | 3,402 | 27 | 2 | 2 |
| 11 | | | 40 | 5 |
| 12 | | 24 | 60 | 17 |
| 21 | 1 | | 39 | 9 |
| 25 | 0 | | **327** | 0 |
| 22 to 24 and 26 to 30, together | 9 | | 4 | |

Blanks were not run. Seeds 21 to 30 were fresh for the third column. The last was chosen after seeing it, so it has had no fresh seed. The second column waited 2 s longer for the third guard.
"Before" is 0.5.0 for seeds 5 and 13, and a build shortly after 7ec62009 for the rest. Any change of timing moves a seed: that build fails 2,535 on seed 13.

| `slow-machine`: failed; p99, s | Before | Least, against the peak | **Most, against the peak** |
|---|---|---|---|
| Seed 1 | 0; 1.61 | 0; 1.88 | 0; 1.63 |
| 2 | 0; 1.67 | 1; 1.88 | 1; 1.88 |
| 4 | 0; 1.79 | 11; 2.09 | 5; 2.03 |
| 7 | 1; 1.88 | 2; 1.88 | 3; 1.88 |
| 9 | 1; 2.57 | 0; 5.12 | 0; 2.09 |
| 10 | 0; 1.46 | 0; 1.86 | 0; 1.86 |
| 3, 5, 6, 8 and 11, together | 4; 1.50 to 1.91 | 1; 1.63 to 1.94 | |

**That kept it out at first:** 9 failures against 2, and a worse p99 on three seeds of six. It [was chance](#what-went-in).

*Least* failed because visits come in bursts: a link that ran at 60 to 130 cells a second was held to have carried 30 to 54. The other colour's link then looked loaded, and that rules out every move.
With it, on five seeds each, `slow-relays` failed nothing, with a p99 of 1.71 to 2.12 s against 1.75 to 2.03. `surge-small` served 35,646 visits against 35,303.

## The two leaks

The privacy tests missed both. They are now in `starved_guards_test.cpp`.

**Visitors fill a guard and then stop.** That moved the host in none of 18 runs, with the patch's first form or without. The earlier study tried "it now carries less" as proof that a guard is starved. Tried again here, that moved the host in 17 of 18.

**A crowd comes after the guard's line has shrunk.** The guard has carried 300 kB/s, and now has room for about that.

| Runs in which the host moved, if the crowd comes after | 5 s | 30 s | 60 s | 150 s |
|---|---|---|---|---|
| Today | 4 of 4 | 4 of 6 | 3 of 4 | 3 of 4 |
| Least, against the present rate | 4 of 4 | | 3 of 4 | 2 of 4 |
| That, and room fades | 4 of 4 | **6 of 6** | 3 of 4 | 0 of 4 |
| That, against the peak | At least 1 of 8 | 1 of 6 | 0 of 20 | |

A full line drops packets, so the present rate of a crowd looks like a usual load. Only the peak shows it.
The first seconds cannot be closed: to the host that is a guard which was starved under a load that it had just carried.

With either form that goes by the peak, the tests in which a load must move nothing passed unchanged, with `LH_SCHEDULES=20`. With the patch, so did the crowd after a minute, and a ramp after two.

One new case fails on seed 12 of 20, with the patch and without. The second guard is dead, and a slow ramp fills a first that carries an eighth of its weight. The host goes to its third.

## What else failed

Counting a visit that waits for its colour as "somebody waiting" moved nothing in the one case that we built, so it was taken out. A visit that has taken a stem counts already.

## What went in

The patch did `slow-machine` no harm. The base fails as many on other seeds, so the fading room was not tried apart.

| `slow-machine`, seeds 101 to 120 | Failed, of 182,094 | p99, s: median; worst |
|---|---|---|
| Before (ce447a9e) | 19 | 1.88; 6.92 |
| The patch | 20 | 1.88; 2.92 |
| That, and what was carried fades in 15 s of prompt answers | 18 | 1.88; 2.92 |
| **That, and up to twice it** | 17 | 1.88; 2.92 |

The quicker fade is for the leak: lateness that comes with a rise in load is that load's. A crowd then moved the host in 0 of 12 runs at 20 s after the line had shrunk, and in 0 of 12 at 30 s. At 5 s it moved it in 8 of 8, with 1.5 times.
With 1.5 times, seed 12 of `starved-machines` failed 33: a host had carried 66 cells a second and peaked at 101. So the limit is twice.

At 17b8d90d, on six seeds each, `slow-relays` failed 1 visit as before, and `surge-small` served 42,894 against 41,917.

| `starved-machines`: well visits that failed, of about 20,400 | Seed 5 | 11 | 12 | 13 | 21 | 25 | Ten fresh seeds: the most | Seeds under 0.1% |
|---|---|---|---|---|---|---|---|---|
| The third guard is dialled unless the node's own cells explain the delay | 1 | 10 | 15 | 8 | 15 | 0 | 3 (101 to 110) | 20 of 20 |
| **Only if TCP shows no queue,** with the new pacing of refusals | 3 | 13 | 12 | **2,714** | **40** | 3 | **39** (301 to 310) | 17 of 20 |

**So the goal is missed on three seeds.** Seed 13 is [the price of a leak](bugs/guard/one-guard-silent-one-late.md) that the first row has. Seeds 21 and 309 were not traced. The p99 is 2.5 to 6.2 s, where the goal is 2.

The ramp of seed 12 was [the roster's doing](bugs/guard/crowd-has-guard-marked-down.md). `AHost.CanFailVisitsWhileItsFirstTwoGuardsAreBothLate` passed by luck: 17 seeds of 20 still fail.
[New nodes](bugs/guard/new-client-waits-for-starved-guard.md) and [several loops](bugs/guard/loops-stay-with-late-guard.md) have accounts of their own.

## What is left

- [Leaving a late pin sooner](quicker-moves.md) has what came next, with the traces of seeds 13, 21 and 309.
- On real processes, a host with one loop or three stayed with a guard that was stopped for 0.15 to 0.45 s at a time. Every visit was served, about 0.15 s later. That is [since fixed](bugs/guard/host-stays-with-short-stalls.md).
- Nothing tells a guard's full line from the node's own without using another guard.
