# The whole target, on 0.4.1

**The question.** One machine cannot hold 1.5 million clients. Release 0.1.0 [collapsed](scale.md#the-whole-target) at that size after a cut. Does 0.4.1 hold, and does it meet the goals?

**The run.** `scenarios/rig/whole-target.toml`, once, at 2cc9557f: 600 workers of three cores and nine other machines, 50 ms apart, with BBR.
Traffic crossed tunnels in user space, and one machine's processor can be twice as fast as another's. Here are [the report](scale/whole-0.4.1.json) and [its slices](scale/whole-0.4.1.csv).

![Wait, failures, publishing and CPU](scale/whole-0.4.1.png)

**It holds, and misses both goals.** Of 3,285,125 visits, 99.85% were served, with a p50 of 1.04 s and a p99 of 2.88 s. No byte was wrong, and no fetch was old or failed.

| Seconds | What was going on | Failed | p99 of a slice, s |
|---|---|---|---|
| 0 to 50 | One machine was starved, and services began to publish | 0.14% | 2.5 to 3.6 |
| 50 to 110 | Only publishing, of 2,750 services a second | None of 600,000 | 1.7 to 1.9 |
| 110 to 210 | 3% of the machines were cut off | 0.014% | 6.4, 5.4, 4.7, 4.5, 2.7, then 2.0 to 2.4 |
| 210 to 340 | They were back. Another machine, with five pinnable relays, was starved | 0.33% | 2.2 to 4.1 |

## What it taught

We had prepared for dead machines, and slow ones did the harm. One slow machine failed over twenty times the share of visits that 18 dead ones did.
In this run that is only a correlation: a dead machine's own users are not counted and a slow one's are, and the report cannot say to which host or guard a failure went. The simulation's `slow-machine` reproduces it.

| Also seen | |
|---|---|
| The flood's 283,556 introductions | 131 were lost, and 6 had no reply. One took 11.4 s from its point |
| A visit | 324 packets, and 108 ms of the machines' CPU: 20 in relays, 9 in clients, 7 in hosts, and most of the rest in the tunnels |
| The median machine | 93% busy during the cut |
| A relay | 4,300 links, in 43 MiB |
| The authorities' single cores | Up to 93% busy, mostly with their tunnels |
| Network time | Nodes logged 150 times that theirs had run ahead |
| Logs | At a tenth of the size, half of the workers took over 12 s after the end to write theirs |
