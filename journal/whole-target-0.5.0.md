# The whole target, on 450 workers with slow relays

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

## The misses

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

## Why the tenth did not show it

| | The tenth | The whole |
|---|---|---|
| A visit's CPU in clients; relays; hosts, ms | 7.4; 16.3; 5.3 | 10.9; 18.5; 4.8 |
| Packets; handshakes | 269; 18.2 | 302; 19.8 |
| A worker's cores in use, less what was taken | 47% | 55% |

The hypervisor took as much in both. So a worker that loses half of its time just keeps up in the tenth, and queues in the whole.
Clients' CPU rose by half as the first late marks settled, and stayed there. Each client reviews its pins and circuits at every entry of the roster, and a larger network has more entries. On one machine with 3,000 relays that review was 16% of a crowd. We did not profile a worker, so that is a guess at the cause. The review has since been [cut to under two fifths](slow-relays-0.5.0.md#a-clients-cost-at-each-entry).
Relays were also still dialling each other: workers opened 2,000 to 4,000 connections a second outside the cut, tunnels' included.

**So 450 such workers do not carry it.** We had taken the tenth's 2.3 s as near enough, and that was wrong. To use 47% of their cores, as in the tenth, takes about 530. To have room for what the hypervisor takes needs more, so the next run should have 600.

# The second run, on 600 workers

**The question.** With as many workers as 0.4.1 had, crowds that join in time and clients that do less at each roster entry, does the release meet the four Musts among slow relays? If not, which misses are the machines', and which are ours?
No smaller cluster can say: the tenth met what the whole then missed. A tenth runs first, to check the programs and scripts.
