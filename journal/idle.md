# What an unused node must cost

**Problem.** With [no pulse](sleep.md#idle), an idle client still took 135 MB a month against a goal of 50. A host took 0.9 GB against 200 MB, and woke 1.7 times a second against 0.1.
All three still miss: the host's two by about half, and the client's by choice.

Since then the roster comes in [short frames](#short-frames), and a client takes 80 MB.

## The floors

A cell and its acknowledgement every ten minutes come to 5.2 MB a month, as metered on a simulated line. So the goals are 10 and 38 cells in ten minutes, and 60 wake-ups. The rest of this section is arithmetic.

| In ten minutes | Cells | Why |
|---|---|---|
| The news | 5 | 25 of 3,000 relays are replaced, at about 200 bytes each |
| The news from each of two guards, within a minute | 26 to 28 | An origin acts on an entry after a minute, and either guard alone must beat that. A rest of 45 s leaves 12 s |
| A client's renewed trunks and stems | 5 | Each lasts under an hour, and a trunk's handshake takes four cells |
| A host's probes of its points, every 5 minutes | 4 | |
| Its descriptors, for each period and each point lost to churn | About 6 | Nine seats, each with a circuit of its own |

- **A client's floor is 135 MB while two guards each beat the minute.** Frames shorter than a cell would not reach the goal either: 26 sets of three signatures with their packets' headers, and the news once, are 57 MB.
- **A host's is 36 to 38 cells,** so the goal is the floor, and leaves nothing for audits or a stock of stems.
- **Wake-ups:** 26 for the roster, and one for each request and answer of the rest, which is about 45, or 0.075 a second.

## The host

`idle-period` has 100 relays, and ten hosts for four hours. The switches are in [the patch](idle-trials.patch), which applies to db29088e.

| Design, seed 1 | MB a month | |
|---|---|---|
| Before, from ten minutes' cells with 3,000 relays | 900 | |
| **A client's rests, rarer probes, and no stems of a colour that has no service** | 275 | Kept. Its first ten minutes alone give 182 |
| And audits a quarter as often, no echoes and no spare trunk (`LH_FEW_AUDITS`, `LH_NO_ECHO`, `LH_NO_SPARE_TRUNK`) | 232 | It still misses, and would take up to two hours to find that its arc had lost the descriptor |

Seed 2 gave 300 MB, and seed 3, on later code, 269. Each change was also taken out by itself, in the first ten minutes of seed 1. The unused colour's stems were not.

| | MB a month | Wake-ups a second |
|---|---|---|
| All of them | 182 | 0.11 |
| No rests (`LH_EAGER`), which costs more with more relays | 671 | 0.35 |
| Probes as before (`LH_PROBE_OFTEN`) | 285 | 0.16 |
| No deferred timers (`LH_NO_DEFERRAL`) | 182 | 2.36 |

A run of `idle-host`, with 3,000 relays, was given up after 14 CPU-minutes. Nearly all that is left above the floor is circuits: an audit's two cells need a stem, and usually a new trunk.

**A host rests always, and not only while quiet.** A guard can make a node ask again, and so see how old its roster is. If visits set the pace, a visitor could switch it, and a guard of the other colour would know its user for the host.
For the same reason a service's probes go by its own introductions: a point would otherwise see that another service on the host had a visitor.

That needed two things. A guard that rests has a say in when an entry arrives, so a repair waits for the settled ring, and then for a tick of the publication's own clock.
And a seat that is ahead makes the host fetch a copy of the roster behind that colour, as a client's lookup does.

We expected hosts in use to pay for later down marks, and found no cost outside the noise. Their pulse and their own stalled circuits find dead pins first. These are of `cut-small`, one run each.

| p99 of the whole run, s; failed visits | Every entry at once (`LH_EAGER`) | Resting |
|---|---|---|
| One machine of 25 is cut, seed 1 | 3.08; 0 | 3.21; 0 |
| Seed 2 | 4.17; 0 | 4.25; 0 |
| Three machines, too many for guards to tell early, seed 3 | 4.90; 2 | 4.78; 0 |

A host does not rest on a network that settles in under a minute, since its repairs could then be timed. So only scenarios with `settling_s = 60` show it, and no large one was run so.

## Wake-ups

| Design | A host, a second | |
|---|---|---|
| No pulse; 24 real relays | 1.7 | A look for a freeze and one at the backend each second, and three looks every 5 s |
| **Rests, and chores that wait for the next packet;** 96 real relays, three hosts, six minutes | 0.12 to 0.13 | Kept. Clients had 0.09. These count every thread, the disk's too |
| The same, simulated, for ten minutes | 0.11 | The loop alone |
| The same for four hours, seeds 2 and 3 | 0.18, 0.16 | With renewals and publishing |
| With fewer audits, no echoes and no spare trunk, simulated, for four hours | 0.14 | Each answer in a circuit's handshake counts, though a radio would wake once for them all |

Longer timers would each have needed a reason, and a host in use needs the short ones. Instead a timer may be *deferrable*, as in Linux: an idle loop does not wake for it, and runs it first when it next wakes.
The loop's longest wait of 5 s was there because epoll's clock stops in a suspend. An idle loop sets an alarm on the boot clock.

**A visitor chooses when a deferred task runs,** so none may send. That took more care than the mechanism:

- The ping to a silent guard moved from the 5 s look to an exact timer for each colour.
- An entry settles on time if it touches a relay of one of the node's circuits, and otherwise when the node next wakes.
- At first that still ran the origin's whole review. The review renewed a guard's trunk, and within the hour another change had put a ping there. It now only settles.
- What remains is in the [threat model](../docs/threat-model.md#by-the-roster).

## The client

| Design; `idle-period`, seed 1 | MB a month | With the news of 3,000 relays, worked out | What it gives up |
|---|---|---|---|
| **Two guards, 45 s** | 169 on seeds 2 and 3, of which 135 are the roster | About 180 | |
| Settling in 5 minutes, and rests of 270 s (`LH_SLOW`, with no echoes or spare trunk) | 49 | About 95 | Every origin draws dead relays for five minutes after a cut |
| Dormant after 15 minutes: no stems, and the colours take turns to ask, every 15 minutes (`LH_DORMANT`) | 25 | About 50 | See below |

Dormancy reaches the goal, but we found no way to end it that is as safe as staying awake:

| At the first visit | Then |
|---|---|
| Both colours wake, as in the patch | The other colour's guard sees the moment. It may be the service's guard too, which colours exist to prevent. A random delay only makes it need more visits |
| Only the visit's colour wakes | That guard alone can hold the roster back for half an hour, bars included. By doing so it can also see when the other colour wakes |
| The same, and the visit needs a head under a minute old | Safe, but no visit works while the authorities are down |

So it stays the application's choice, through `sleep`. The way on is a roster for each colour, with a second source of the same colour for when the first is stale.

## Short frames

An answer of the roster is public and mostly zeros, so its frame leaves those out, in steps of 64 bytes. The first answer is whole, since its length would show when the node was last online.
An onlooker can now tell these answers from other cells by their size, as well as by their rhythm. A relay takes no short frame, or it would pass on twelve times what it was sent.

| `idle-period`, seeds 1 and 2 | A client's MB a month | A host's |
|---|---|---|
| Before (seeds 2 and 3) | 169 | 332 to 353 |
| **Short frames** | 79, 80 | 258, 278 |
| And an unused client lets its stems lapse (`LH_STEMS_LAPSE` in [a trial](spare-cells-trials.patch)), seed 2 | 54 | |

The last still misses, and would add about six round trips to a visit after an idle hour, so it was not taken. The scenario has one authority: with four, each answer has two more signatures, for about 15 MB more.

## Wrong guesses

- **That ten minutes show a month.** No trunk, stem or descriptor is renewed in the first half hour. The host met its goal in that window, and the earlier figures were too low.
- That TCP keep-alives cost 12 MB. Only relays send them often. We built a switch, and the figure did not move.
- That the timers were known. A trace showed 44 wake-ups in ten minutes for early keys that had never been offered.
- That the pings in the report were trunks' echoes. Without the echoes seven eighths were still there.
