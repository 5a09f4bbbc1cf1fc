# Marking relays that keep being late

[The authorities' rules](../docs/protocol/authority.md#late-relays), [the origins'](../docs/protocol/circuit.md#late-marks) and [the threat model](../docs/threat-model.md#by-late-marks) have what was built.

## The problem

In [a tenth of the target](tenth-with-slow-relays.md), with 2% of the relays stopped for 3.88 s of every 4, the p99 was 2.7 s. A quarter of all visits meet such a relay, and each origin found that out for itself.
The relay stayed up, since it beats every 4 s and is dead after 6.5. It kept its weight, which is the best of five days.

## Results

The rig's `throttled`, for 120 s on eight cores of a busy machine. "Before" is b311eedb.

| Seed | p95; p99 before, s | After | Visits over 2 s | Packets a visit |
|---|---|---|---|---|
| 11 | 1.43; 1.93 | 1.10; 1.39 | 55, then 4 | 345, then 309 |
| 12 | 1.28; 1.88 | 1.14; 1.49 | 42, then 18 | 325, then 298 |
| 13 | 1.29; 1.91 | 1.25; 1.43 | 44, then 7 | 319, then 312 |

No visit failed. The first 10 s, before any mark, are no better: 1.8 to 2.3 s against 2.0. The authority's CPU for a visit was 0.13 to 0.15 ms against 0.12 to 0.14, at 200 relays. It was not measured at 3,000.

The rest is simulated, on seeds 7 and 8, which were not tuned on.

| p99, s | No marks | Visible relays alone | Pins alone | Both |
|---|---|---|---|---|
| `throttled`, for 90 s | 1.88, 1.90 | 1.88, 1.89 | 1.54, 1.51 | 1.43, 1.38 |
| `slow-relays` | 2.14, 2.10 | | | **2.03,** 1.93 |
| `slow-machine` | 1.88, 1.98 | | | 1.88, 1.98 |

We had guessed that visible relays were the main gain. But two thirds of all relays are pinnable here, and late signals already go around a visible one. `slow-machine`'s seed 8 failed 7 visits with marks, and 4 without.

With 297 relays, four authorities, 12,000 clients and a settling delay of 30 s, a slice's p99 fell from 1.9 s to between 1.3 and 1.5, from the 40th second on. After a cut of 3% it was 1.4 to 1.7 s against 1.9 to 2.0, and the cut's own slices were about as before.

`surge-small`, `collapse-small`, `cut-small` and `flood-100-links`, on seeds 5 to 8, marked one relay in sixteen runs. That surge served 5,980 visits against 6,089, and came before queues got only half of the cap. The large `cut-*` scenarios were not run.

## What to measure

Only the last row was built.

| Option | Verdict |
|---|---|
| Call it dead sooner | A down mark moves seats, points and pins, and the relay is back 4 s later |
| Lower its weight | Seats and listed points heed no weight, and a pin's would show a flood |
| Ping each relay at random moments | The best evidence, but by calculation it doubles the packets of an authority that has one core for 3,000 relays |
| The gaps between beats alone | They miss a steady queue, and a stall whose cycle divides 2 s |
| The gaps, and the relay's own word in its beat | No new packet. A liar stays unmarked, as it would by answering an authority's pings first |

An authority keeps a record only of relays that have been late, so a prompt beat costs it one look into a small map.

## Pinnable relays

2% of the clients have a throttled guard and 8% a throttled vanguard, so leaving pins out would leave most of the tail. But the roster is public. If a service's visitors can get its guard marked, they have found it.

We tried three rules against floods and downloads, on 48 simulated relays that were short of packets, bytes or CPU. There were eight such loads, on two seeds.

| A pin is marked for | Runs of 16 in which the load got one marked |
|---|---|
| Whatever marks a visible relay | 11 |
| A timer that ran 1.5 s late | 2, both floods of relays with 0.2% of a core |
| Standing still for 1.5 s within one task, or past a wake-up | 0 |

We had argued that the second was safe, since a visitor's load comes on five links and a turn of the loop reads 256 cells from each. That holds only while the relay has some CPU to spare.
The third is far harder to cause: more work makes more tasks, and no longer ones. The simulation runs a task in no time, so it passes there by construction, and `LoopStall` tests the real loop.

That was still not enough. A model tester ran a real guard under `SCHED_IDLE` beside two busy processes, and a visitor's load got it marked in one run of four: a busy thread of low priority loses its turn in the middle of a task.
So the kernel's count of time on the run queue is now taken off each pause, and a kernel that keeps none yields no stall. A loop that was starved so paused 22 times in six runs, and counted no stall. No test in the tree repeats that.
The count was at first read only after a long pause, so all waits since the last one came off the next, and a rare stall might never count. A relay now reads it every 375 ms while it works, and `LoopStall` tests that with a stand-in for the count. The rig's figures above are from before this.

"Late while it carries little of its weight" was rejected. An overrated relay is full while it carries little, and a flood of handshakes has few bytes.

So **a pin with a full or lossy line is never marked,** and remains for [each origin to find](pin-health.md). That is all that is left of the tail in `slow-relays`.

## The cap

A tenth was at first the only bound. But on real machines some relays always have a queue, and their marks could fill it before a stalling relay came. Queues now get half.
Relays that are half way to a mark count too, since an overload reaches them one after another. Origins check the bound again, which also covers a cut that takes the unmarked relays.

## What was left out

- **A host keeps a point on a marked relay.** Visitors try it last, which gains the same. Leaving would make 6% of all services publish at once, and let whoever floods a point draw new ones.
- **Puts are as before.** They go to all seats at once and end at a quorum.
- **Origins act no sooner than on any entry.** A throttled relay is marked about 8 s after its onset, and the [settling delay](../docs/protocol/circuit.md#the-settled-roster) adds a minute, or 30 s on the rig at 3,000 relays.
  An idle client hears entries only every 45 s. To ask at each visit would cost two cells, and come too late for the stem in stock and from a guard that is itself stalled.
  So marks do nothing for a machine that is starved for some tens of seconds.
- A host's circuit to a spare point leaves a marked middle at once, and is built again at leisure. That point turns visitors away meanwhile. Building the new circuit first was not tried.
