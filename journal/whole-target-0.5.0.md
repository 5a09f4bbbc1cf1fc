# The whole target, with slow relays

It ran twice, and missed every Must both times. [The second run](#the-second-run-on-490-workers) is of the release.

## The first run, on 450 workers

**The question.** A tenth now serves 99.998% with a p99 of 2.3 s. Does that hold at full size, where a relay has ten times the neighbours, an authority judges 3,000 relays, and a cut takes 14 machines?

**It does not.** What is now `whole-target:slow-450` ran once, at 01474a82, on 459 virtual machines 50 ms apart, with BBR. Traffic crossed tunnels in user space, and processors differ. It took 450 core-hours. Here are [the report](scale/whole-01474a82.json), [its slices](scale/whole-01474a82.csv) and [where its time went](where-the-time-goes.md#the-whole).

| | 0.4.1: 600 workers, none throttled | Now: 450, with 60 relays throttled | Must |
|---|---|---|---|
| Served | 99.85% | **99.66%** of 3,282,811 | 99.9% |
| p50; p99, s | 1.04; 2.88 | 1.31; **6.74** | 2 |
| The cut's worst slice, s | 6.4 | **12.9** | 5 |
| Until every slice is under 2 s | Never | **Never.** The best was 3.2 | 60 s |
| The flood's 283,556 introductions | 6 silent, 131 lost | All were served or told `busy`, within 7.9 s | None silent |
| Packets a visit | 324 | 302 | |

The run was not void, and no rule was broken: no byte was wrong, and no fetch was old or failed.
The flood's row does not compare like with like, since its tool [now hedges](replies-among-slow-relays.md). It hedged 5,907 tries. Of the tries that it followed, 13 reached no point and stayed silent, and 68 were answered after 10 s. The report says `balanced`, by a test that was too weak. The mended one says no.

### The misses

A worker is *full* here in a slice in which its cores were over 85% in use or taken by the hypervisor. That was 9% of them at any time, and the median full one had 48% taken. They sent fewer packets than the rest, so it was not more work.

| The visit | Failed | Over 2 s |
|---|---|---|
| Came from one of three crowds that were still joining | 6,204 | 1,604 |
| Else its client's machine was full | 2,388 | 128,258 |
| Else its host's | 924 | 53,236 |
| Else that of a guard at either end | 955 | 100,848 |
| None of these | 839 | 138,975 |

We do not record a visit's other relays. With 9% of the machines full, most visits cross one. A slice's p50 follows the mean share taken, with a correlation of 0.79.

- **Three crowds had not joined in time,** and failed three quarters of their visits as `overloaded` for up to 180 s. A join cost 26 ms, and a profile with 3,000 relays put 76% of it in asking the kernel for a route to every possible guard. That is nothing to one client, but a crowd has 3,333. A crowd's clients now share those answers, which took a join there from 15 ms to 4, in one run each. Without their visits of that time, 99.84% were served, which still misses.
- **One host's visitors were told `busy` 303 times in the first 50 s,** in both colours, though its machine and its guards were well. That is a false error. It ended about when the first marks settled. In the simulation, throttled vanguards alone do not do it, but [two throttled and two slow ones do](bugs/intro/slow-vanguards-called-busy.md). We do not record vanguards, so we cannot tell whether this host had those. Another host, on a full machine, had 578.
- **Two visits and two chats were reset.** Each had waited out the 45 s for a resume, [most likely behind a last guard that stalled](bugs/session/last-guard-too-slow-to-resume.md).
- **The cut** added about as much as a burst of stolen time did: slices at 0, 100 and 150 s had a p99 of 10 to 12 s too.

### Why the tenth did not show it

| | The tenth | The whole |
|---|---|---|
| A visit's CPU in clients; relays; hosts, ms | 7.4; 16.3; 5.3 | 10.9; 18.5; 4.8 |
| Packets; handshakes | 269; 18.2 | 302; 19.8 |
| A worker's cores in use, less what was taken | 47% | 55% |

The hypervisor took as much in both. So a worker that loses half of its time just keeps up in the tenth, and queues in the whole.
Clients' CPU rose by half as the first late marks settled, and stayed there. Each client reviews its pins and circuits at every entry of the roster, and a larger network has more entries. On one machine with 3,000 relays that review was 16% of a crowd. We did not profile a worker, so that is a guess at the cause. The review has since been [cut to under two fifths](slow-relays-0.5.0.md#a-clients-cost-at-each-entry).
Relays were also still dialling each other: workers opened 2,000 to 4,000 connections a second outside the cut, tunnels' included.

**So 450 such workers do not carry it.** We had taken the tenth's 2.3 s as near enough, and that was wrong. To use 47% of their cores, as in the tenth, takes about 530. To have room for what the hypervisor takes needs more, so the next run should have 600.

## The second run, on 490 workers

**The question.** With as many workers as 0.4.1 had, crowds that join in time and clients that do less at each roster entry, does the release meet the four Musts among slow relays? If not, which misses are the machines', and which are ours?
No smaller cluster can say: the tenth met what the whole then missed. A tenth runs first, to check the programs and scripts.

**The rehearsals passed.** In the simulation `cut-3000-relays` met its goals for the first time: 99.998% and a p99 of 1.81 s, on the fresh seed 301, at 35b04fb5.
[A tenth on 60 workers](scale/tenth-50898a34.json), at 50898a34, met every goal: 99.998%, a p99 of 1.68 s, and 2.6 s in its worst slice. None of its introductions was lost.

**So the question is only half answered: 609 machines were not to be had.** The limit that day was 500, so it ran on 490 workers of the same three cores. It was `whole-target:slow` at 807072a3, once, and took 490 core-hours. Here are [the report](scale/whole-807072a3.json), [its slices](scale/whole-807072a3.csv) and [where its time went](where-the-time-goes.md#the-whole-again).

| | 0.4.1: 600, none throttled | 450 | 490 | Must |
|---|---|---|---|---|
| Served | 99.85% | 99.66% | **99.893%** of 3,285,153 | 99.9% |
| p50; p99, s | 1.04; 2.88 | 1.31; 6.74 | 1.15; **4.05** | 2 |
| The cut's worst slice, s | 6.4 | 12.9 | **6.1** | 5 |
| Until every slice is under 2 s | Never | Never | **Never.** The best was 2.26 | 60 s |
| Introductions silent; lost | 6; 131 | 0; 0 | **4,484; 721** | None silent |
| Packets a visit | 324 | 302 | 300 | |
| A visit's CPU in clients; relays; hosts, ms | | 10.9; 18.5; 4.8 | 8.7; 18.4; 4.6 | |

It was not void, though the rig itself was once 5 s behind. **It broke the fifth promise** (`answered_once`). It broke no other rule: no byte was wrong in 5.7 million checks, and no fetch was old or failed.

### Served, the p99 and the cut

At any time 5% of the workers were full, as defined above. The median full one had 52% of its time taken by the hypervisor, used 37% itself where the usual worker used 50%, and sent fewer packets. So again it was not more work.

| The visit | Failed | Over 2 s |
|---|---|---|
| Its client's machine was full | 515 | 42,217 |
| Else its host's | 971 | 20,717 |
| Else that of a guard at either end | 1,344 | 48,358 |
| Else a guard was throttled, frozen or cut off | 57 | 8,930 |
| Else a vanguard of its host was any of those | 120 | 25,226 |
| None of these | 506 | 50,197 |

- **Four fifths of the failures had an end or a guard on a full machine.** Without those it is 99.98%.
- **Two thirds of the failures were `busy`,** from 28 hosts. In 83% of those the host's machine or a guard's was full. So unlike the first run's, they were mostly true. A host stays with such a guard, because its own load could be what fills it. Of the 228 under "none", 199 are one host's, whose guard's machine was at 82%.
- **Full machines do not explain all of the p99.** The last three rows are 2.6% of all visits. We do not record middles, points or directories, and with 5% of the machines full about half of all visits cross one. That is an inference. A slice's p50 follows the number of full machines, with a correlation of 0.72, and its p99 with 0.51.
- **The cut was not the worst.** The first 20 s had a p99 of 9 s, with up to 38 machines full and the throttled relays not yet marked. The cut's slices had 3 to 6 s, and two later ones with as many full machines 4.4 and 5.6.

### The introductions

- **All 4,484 silent and 721 lost ones were of one of the four flooders.** For 4,378 of the silent, no circuit was ever built, so nothing was sent to a point. That is 21 s of its load. Its machine was idle, its packets fell by three quarters in the slice from 70 s, and its guard refused it 2,234 times.
  We do not record a flooder's guard. In that slice one machine had 70% taken, the most of all, and it held a guard with twice the usual work. That is probably the one. An origin does not leave a guard that its own load may be filling.
- **Two introductions were silent at a point,** and some replies took up to 12 s. Three of the service's eight points were on machines that were full for over a third of the run. That is the known issue of points among stalling relays.

### One reset, which is not traced

A visit that began as the cut did waited out the 45 s for a resume. Its client's three guards and four vanguards were well, as was its host's guard. Two of the host's vanguards had half of their time taken.
So [the explanation of the first run's resets](bugs/session/last-guard-too-slow-to-resume.md) does not fit this one. It is in the known issues, with no test.

### What we would try next

The tenth passes with 60 workers and missed with 45, where the whole needs more than ten times the tenth's: 300 packets a visit against 282, and 18.4 ms in relays against 15.6. So 600 workers may do, but that is not shown.
The design's limit is plainer: a visit cannot go around its own ends or their guards, so a p99 of 2 s needs under 1% of visits to have one on a full machine. Here 3.4% were slow with one.
