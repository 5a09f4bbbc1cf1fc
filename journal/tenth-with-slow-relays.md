# A tenth of the target, on 45 workers with slow relays

**The question.** The whole is to run on 450 workers where it had 600, with 2% of its relays throttled. Can a worker carry a third more, and where do the failed and slow visits go?
One machine cannot say: a tenth takes about 100 cores, and most of a worker's CPU goes to its real network.

**The run.** `whole-target:slow-tenth`, once, at 044c1e02: 45 workers of three cores and nine other virtual machines, 50 ms apart, with BBR. Traffic crossed tunnels in user space, and processors differ. It took 30 core-hours. Here is [the report](scale/tenth-044c1e02.json).

| | |
|---|---|
| Served | 99.990% of 339,079 |
| First byte: p50; p95; p99 | 0.99; 1.92; **2.73 s** |
| A slice's p99 | 2.1 to 3.3 s before the cut, and 3.6 at worst |
| The median worker's CPU; the busiest's | 60%; 93% |
| A visit | 310 packets, and 84 ms of the machines' CPU |
| The flood's 28,556 introductions | 41 refused, 1 lost and **7 silent** |

**A worker carries it,** and none was starved. 31 of the 35 failures were of clients whose guard was throttled. But 86% of the visits over 2 s met no such guard at either end. So what is left of the tail is slow visible relays, which nothing avoided yet.

## With late signals, on other machines

The same run at f2e4d1a0 was **worse:** 99.89% were served, with a p50 of 1.28 s and a p99 of 4.15 s. Here is [its report](scale/tenth-f2e4d1a0.json).

Five workers were starved at times, and the busiest was over 92% in use throughout. The two runs had different machines, so they do not compare the builds. We ran both on that second set, in this order:

| Build | Served | p50; p99, s | Packets a visit | Machines starved at times |
|---|---|---|---|---|
| f2e4d1a0 | 99.893% | 1.28; 4.15 | 317 | 5 |
| 044c1e02 | 99.978% | 1.08; 2.77 | 304 | 1 |
| f2e4d1a0 | 99.975% | 1.14; 2.89 | 320 | 3 |

**So late signals gained nothing on real machines,** and the newer build cost about 5% more packets. In its first run, 325 of the 364 failures went to one host. Its guard of one colour was throttled, and another of its guards was on the most starved machine. The flood had 2 silent introductions and 7 lost.

## How hard to throttle

The relays were to fail 1% of 0.4.1's visits on one machine. These are runs of `throttled` on 0.4.1, with four of 200 relays slowed.

| Running, of each cycle | Failed | p99, s |
|---|---|---|
| 2 ms of 1 s | 0.08% | 9.7 |
| 5 ms of 2.5 s | 0.36% | 17.9 |
| **120 ms of 4 s,** on three seeds | 2.0, 0.20 and 0.17% | ∞, 17.3 and 13.9 |
| 180 ms of 6 s | 0.06% | 4.6 |

The third fails 0.8% on average, a little under that. Its first run probably hit a host's guard, which a large network always does somewhere. We had guessed that a longer stall is worse. At 6 s it is not, presumably since such a relay then counts as dead.
