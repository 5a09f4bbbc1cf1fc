# Sending fewer messages

## The problem

A link crossing costs a real machine several times what a handshake does, and [forks](forks.md) saved mostly handshakes.
So we counted every cell by its cause in the simulation, took out the largest, and counted again. The network had 40 relays, 12 hosts
and 30 clients that each visit every 20 s for 1 kB, and an idle run of the same network was subtracted. At an MTU of 1,500 a cell is a
segment, and nearly every segment earns an acknowledgement. So only fewer cells help: putting two in one write does not.

## Each change by itself

| Cells, each row adding to the last | A cold visit | A dead lookup | An idle client's packets an hour | An idle service's |
|---|---|---|---|---|
| With forks and hybrid keys | 209 | 68.5 | 2,195 | 19,440 |
| One directory first, two in reserve | 193 | 56.5 | | |
| Notices in a frame's trailer | 187 | 53.6 | | |
| Lag pings for every eighth circuit | 180 | 46.6 | | |
| A pulse, and quick pings only for a busy host | 145 | | | about 11,000 |
| Standing orders for the roster | | | 618 | 9,170 |
| [The hello in the lookup](ride.md), and no empty early offers | 125 | 42.5 | 630 | 8,450 |

The three rows before the last were built together, and are told apart by their causes. The surprise was the first count: the largest
cause was no part of a visit at all, but the 30 s of pings that each visit started at its host. Holding `IntroAccepted` came after these counts.

## The trade-offs

Faults are the p99 of 8 visits a second with a tenth of the relays failed: the median of twelve seeds, whose own spread is about 0.5 s for `freeze`.

| A first hint asks | Cells: cold; dead | `not_found`, s | Killed; frozen, s |
|---|---|---|---|
| k at once, as before `103173b` | 157; 52 | 0.20 | 1.09; 2.95 |
| One, and the client asks the rest | 141; 55.5 | 0.40 | 1.13; 2.81 |
| **One, and the middle asks the rest** | 141; 46 | 0.25 | 1.11; 2.93 |

The middle could already tell a descriptor by its length. The price is two handshakes that the client begins for nothing, about 2% of a visit's CPU.

| Waiting for company | Cells: cold; dead |
|---|---|
| An origin's end of a channel: 0, **20 ms**, 1 s | 141.4, 141.1, 140.9; 46.6, 45.9, 45.8 |
| An acknowledgement: 0, **25 ms**, 200 ms | 157.9, 141.1, 141.2 |

Company comes at once or never. A relay's ends do not wait, since it cannot know which of them a session is waiting for, and telling it would be a mark.

| A client's stems of each colour | Idle packets an hour | Killed; frozen, s |
|---|---|---|
| 1 | 440 | 1.18; 3.01 |
| 2 | 534 | 1.14; 3.06 |
| **3** | 618 | 1.11; 2.93 |

Three already meet the goal, and a page that names several services needs them. These variants were each a changed constant or condition, and were not kept.

We also thought of resting an idle client's roster for longer. Its pace would then tell the guard of the other colour when a visit begins.

## What still misses

**A cold visit: 115 segments against 105.** What the fixed rules and the hybrid keys need:

| Trunk | Middle | Lookup with hello | Rendezvous circuit | To the host, and its answer | Host's stem | Join and greeting | Request and page | Last end, and its acknowledgement | Goodbye | Sum |
|---|---|---|---|---|---|---|---|---|---|---|
| 8 | 6 | 12 | 6 | 12 | 6 | 18 | 21 | 14 | 7 | 110 |

The second cells of hybrid messages are 19 of those. Dropping the last acknowledgement would save 7, but a relay that froze just then would turn a
backend's clean end into a reset. Dropping the goodbye would leave a host with three times the sessions. We built neither.

**A dead lookup: more than before.** The floor is 8 for a trunk, 6 for a middle and 12 to ask, which is already over 0.6 of 46. The hello and its
rendezvous circuit add 10, since they leave before anything is known, and ends and pings 6.

**A publish: 89 cells, as before the diet.** Five stems and five errands are 70, ends 9, and telling two seats the new revision 8. One stem for all seats would make it about 32, but
one relay would see them all. A service that publishes every 10 s also counts as busy, which adds 33 in pings.

**An idle service.** The pulse is 7,200 of its 8,450 packets, and 0.1.0 had no such check. With a pulse every 6 s we counted 4,310 where 2 s gave 9,170. But a guard that is cut off from the
other relays must be left within 5 s, so we kept 2 s. Not built: a guard that reports its own isolation, which would need no pulse for each host.

**The target's mix.** In the simulation `mix` went from 462 packets a visit, with forks, to 331. The cells of pages are the largest part, at 28%. The crowd of 0.1.0 does not run under the rig, so
there is no figure for that release.

**CPU: 10.9 ms against 6.6.** The profile is flat but for the curve, at 27%, and ML-KEM, at 4%. At 50 visits a second nearly every message wakes a process, and
[wake-ups and the curve](cpu.md#what-limits-it) were 7.5 ms by themselves.

**A frozen relay.** The p99 of `reuse` is about 0.5 s worse than in 0.1.0. A connection on an open session now waits for the host, which adds 0.35 s to every reuse. In the
simulation the diet moved the median p99 from 2.74 to 2.93 s, which twelve seeds cannot tell from noise.

## Bringing services up

`Host::add` copied every name and key, so 5,000 calls took 21 s. Then a dial every 3 ms allowed 111 services a second.

| Share of visits served in the first three slices, simulated | A quick host | A fifth as quick | 10 Mbit/s |
|---|---|---|---|
| A dial every 3 ms | 0.9, 0.9, 1 | 0.4, 0.6, 0.7 | 0.9, 1, 1 |
| Every 0.2 ms, and 3 ms under strain (`79895c0`) | 1, 1, 1 | 0.2, 0.6, 0.9 | 0.6, 0.9, 1 |
| **A window of 128 to 1,024 services** | 1, 1, 1 | 1, 1, 1 | 0.9, 1, 1 |

The quick pace began every service's lookup together, and a starved real host published nothing in 30 s. With the window, 5,000 take 13.2 s from the
process's start, on ten cores that also run 40 relays and the switch. That includes getting a roster and guards. We did not find out what limits it.

## Mistakes

- Standing orders at first made a real idle client send *more*. The guard held the first tick for 20 s and the client waited 14, so it changed guards without end.
  The simulated runs did not show it. The rig's count of an idle client did.
- One stream seemed to have fallen from 401 to 80 MB/s, and then 0.1.0 gave 49 on the same busy machine. On a quiet one they are level. The only real find was 64 KiB zeroed on each
  turn of a session, which was not timed by itself.
- Two dozen runs of the rig at once starved each other, and were thrown away. So several counts of 0.1.0 are of one run.
