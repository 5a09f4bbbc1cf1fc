# Past capacity, on real machines

**The question.** Does a network whose relays are short of real processors keep serving 80% of its capacity under seven times that load, keep its chats, and recover within 30 s?
One machine cannot say. Its cores would be shared by the relays and by the 72,000 clients that overload them, and the simulation is too hopeful about CPU. `relays-past-capacity` is the smallest run on which 0.5.0 failed: 64 machines, with 112 cores. A rehearsal on six checks the programs first.

**It no longer collapses, keeps its streams and tells the truth. It misses 80% in 9 slices of 24, and 99% afterwards.**

Each release ran once, on virtual machines 50 ms apart, with BBR. Traffic crossed tunnels in user space, and the two runs had different machines. This one was of 1dee9123, took 27 core-hours, and has [its slices](scale/relays-past-capacity-1dee9123.csv).

| Seconds | Offered a second | Served a second by 0.5.0 | Now |
|---|---|---|---|
| 0 to 50 | 420 | 413 | 419 |
| 50 to 110 | 820 | 476 | 528 |
| 110 to 170 | 1,620 | 253 | 472 |
| 170 to 310 | 3,220 | 152, and 86 at worst | 432, and 314 at worst |
| 310 to 400 | 420 | 168 | 373 |
| 400 to 460 | 420 | 250 | 407 |

| | 0.5.0 | Now | Goal |
|---|---|---|---|
| Resets among 2,000 chats | 675 | 0 | 0 |
| Visits that were told `busy`; `rendezvous_failed` | At least 150; 179 | 1; 0 | 0 |
| The flood's 18,396 introductions with no answer in time | 1,056 | 7 | 0 |
| Served from 340 s | | 95.7% | 99% |

No byte was wrong, no request arrived twice, none of 5,035 fetches failed, and nothing crashed. One visit of 680,480 said `timeout`.

## The misses

Its capacity was about 500 a second, which it served from 60 to 110 s.

- **Three slices before the faults served 309 to 389.** From 110 s the lottery swings with a period of 20 s, between those and 550 to 620. In the worst, 7 of the 24 relay machines were full, against 18 in the next. So the guards turn too many away, and the controller needs more damping than the simulation showed.
- **Six slices from 220 to 290 s served 314 to 381.** The machines were 96 to 99% busy. Relays were killed and frozen then, and services published up to 710 times in a slice, against 380, to replace their points. So repairs seem to have taken the room, as they are meant to. The first of those slices is also a trough of the swing.
- **From 340 s, 3 to 6% were `overloaded`.** The machines were 95% busy at that load before the surge, of which the hypervisor took 22 points, and 98% after it. About 15 were full, against 7. Publishing lasted until 390 s, and the rollover came at 430. With neither, 2.7% were still refused. We did not find what takes those three points.
- **Seven of the flood's introductions** were silent or late, and were not traced. The rig was once 3.9 s behind.
