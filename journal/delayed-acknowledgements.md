# A visit's packets: acknowledgements, and spare cells

Links have TCP delay its acknowledgements, relays repeat a lost packet 50 ms sooner to make up for that, and four kinds of cell are spared.
A visit at the target's mix takes a sixth fewer packets. **The goals of 260, and 240 on real processes, are missed.** `cost-mix` now takes 310 on seed 1, where it took 369.

## As merged

Simulated: 99 relays, 6,000 clients, 40 visits and 20 dead lookups a second, and chats; seed 1. Each row takes one change out. Pages differ between runs, so a gain is that of the causes which the change touches.

| | Packets a visit | Gain |
|---|---|---|
| Before | 368.7 | |
| **All** | **309.7** | 59 |
| No delayed acknowledgements | 343.8 | 34 |
| A record with room does not wait a 128th of the round trip | 321.9 | 12: the stream's end came 1 ms after its last bytes, in a cell of its own on seven links |
| A listed point does not hold `IntroAccepted` | 316.5 | 7 |
| A lookup's leaders do not share a cell | 313.0 | 3 |
| A first fork has its echo though a visit has just had one | 309.9 | 3 |

The calm p50 stayed at 0.928 s. The record's wait gains nothing where a connection stays open and its answer is one write.

| With 0.5% loss | Before | After |
|---|---|---|
| `lossy`: p99, s; seeds 11 to 13 | 1.64, 1.56, 1.52 | 1.52, 1.55, 1.60 |
| 1 kB pages at 25 a second, likewise | 1.39, 1.37, 1.41 | 1.41, 1.47, 1.40 |
| The rig, with 60 relays, 50 visits and 25 dead lookups a second, and pages of 1 and 10 kB: packets | 333, 333, 338 | 277, 278, 299 |
| Its p99, s | 4.01, 2.36, 2.33 | 1.62, 1.46, 2.08 |
| Its relays' ms a visit | 8.7, 9.1, 9.9 | 9.8, 9.5, 9.8 |

The rig's runs alternated on a very busy machine, so their tails say little. One pair with no loss and 100 relays gave 341 and 288 packets, a p99 of 1.12 and 1.11 s, and 13.0 and 12.0 ms.
Another run gave 379, with twice the handshakes. It began at the turn of a period, so its host was probably publishing.

`IntroAccepted` was first held for everybody. That slowed what floods and older clients go by, so it is now held only for a visitor who would be told if the host were late.

Two tests had kept this out. Each had found a bug: [a slow vanguard came back](bugs/circuit/slow-vanguard-comes-back.md), and [resumes waited for the solver](bugs/client/resumes-wait-for-the-solver.md).
Relays now send fewer bytes, so a network counts as in use from 12 kB/s and not 16. The test of that had passed narrowly: on 3 seeds of 6, the earlier code also began measuring with no pause.

| What is left | Packets | Why it stays |
|---|---|---|
| The client's last acknowledgement | 14 | A host would have to call a session idle while its last bytes may be lost |
| Channels' ends that cross a link alone | 11 | A relay cannot tell which may wait, and the origin's word would be a mark |
| Idle clients' rosters | 14 | [The settling delay](idle.md) |
| The echo to the vanguard as a visit begins | 9, with `LH_NO_VANGUARD_ECHO` in [a trial](spare-cells-trials.patch) | Its worth beside slow relays was not measured |
| A dead lookup's two spare circuits | 6 cells | [The p99 under loss](#not-taken) |

All of these together would only just reach 260.

The rest of this page is of the first form, which had neither the record's wait nor the held `IntroAccepted`. Figures are simulated unless said. The switches are in [the trial](delayed-acknowledgements-trials.patch).

## Where they went

Two thirds of the CPU in [the whole target](whole-target-0.4.1.md) carried packets. At bdd0f240, 212 of `cost-mix`'s 369 carried data. This is a smaller network with the same mix, so a visit has half a dead lookup:

| For | Cells | Bare acknowledgements |
|---|---|---|
| The page, and the end of its stream | 53 | 33 |
| The request, and its end | 20 | 17 |
| A client's trunk and two stems | 30 | 24 |
| Its echoes: of the guard; `BeginVisit`; of the vanguard | 7; 3; 6 | 12 |
| Lookups | 27 | 20 |
| Introductions, and the host's answers | 24 | 20 |
| Both sides' circuits to the rendezvous, and the host's stem | 32 | 23 |
| Idle clients' rosters | 9 | 7 |
| Closes and credit | 6 | 5 |

## What each change gains

48 relays, 80 visits and 40 dead lookups a second, seed 1, with segments of 1,220 bytes. Each row adds to the last.

| | Packets | With data | Bare |
|---|---|---|---|
| Before | 355.8 | 204.5 | 151.3 |
| **Delayed acknowledgements** | 320.0 | 204.3 | 115.6 |
| **No echo for a first fork just after another echo** | 315.2 | 201.8 | 113.4 |
| **A lookup's two leaders share a cell** | 311.8 | 197.3 | 114.5 |

The shared cell saves 4.5 cells, and we expected 7 packets of it. But an odd number of segments leaves one to be acknowledged by the timer, which ends the delaying too.

## Keeping Linux's acknowledgements delayed

Clearing `TCP_QUICKACK` lasts only until an acknowledgement has waited its 40 ms in vain. With 100 relays and 30 visits a second:

| It is cleared again | Packets | |
|---|---|---|
| Never | 404 | |
| At once, which no call can do | 355 | |
| At each read and write of that link | 369 | **Kept for origins.** Any other moment would show one guard when the other had sent something |
| That, and by a relay's timer after each read | 359 | On real processes its wake-ups cost quiet relays 1.0 to 1.6 ms a visit, of 9.5 |
| By a relay, at its first read of any link 50 ms later | 358 | **Kept,** with 45 ms. It wakes nobody |

**The tail.** A quiet link's round trip, as TCP sees it, grows by 40 ms, and so does its wait before a repeat. `TCP_RTO_MIN_US` takes that back. With 0.5% loss on every line and 1 kB pages:

| p99, s, on three seeds | |
|---|---|
| Before, with BBR; seeds 1 to 3 | 1.40, 1.42, 1.38 |
| Delayed acknowledgements alone. **Kernels before 6.15 get this** | 1.44, 1.46, 1.46 |
| And 150 ms on every link; 100 ms | 1.36, 1.37, 1.41; 1.35, 1.34, 1.35 |
| Before, with cubic; seeds 11 to 13 | 1.45, 1.39, 1.44 |
| **All the changes, with 150 ms between relays only** | 1.40, 1.39, 1.37 |
| The same with 130 ms | 1.38, 1.36, 1.39 |

With 150 ms on origins' links too, a host on 256 kbit/s lost one session of 60 in `ThinHost`. Between relays it has a price as well. When every relay restarts on machines with 1,000 packets a second,
seeds 1 to 4 served 37, 43, 57 and 65% before; 51, 56, 75 and 69% with the changes and 200 ms; and 38, 53, 65 and 73% with 150 ms. Untried: 150 ms only while a relay has no lag.

| p99, s; seeds 11 to 13, which tuned nothing | Before | After |
|---|---|---|
| `lossy` | 1.64, 1.60, 1.60 | 1.65, 1.52, 1.58 |
| `cut-small` | 2.78, 2.86, 3.22 | 2.59, 2.86, 3.13 |
| `slow-relays` | 2.53, 3.35, 3.58; 0, 1 and 0 visits failed | 2.31, 3.51, 3.01; 0, 3 and 0 failed |

## On real processes

The rig ran 100 relays and 40 visits a second, with no dead lookups. One build ran with and without the changes, at the same time and on the same four cores of a very busy machine.

| Without; with | Packets a visit | p95, s | p99, s | Relays' ms a visit |
|---|---|---|---|---|
| No loss | 299; 261 | 1.39; 1.37 | 1.69; 1.68 | 8.1; 8.9 |
| 0.5% loss | 295; 259 | 1.66; 1.55 | 1.92; 1.97 | 8.0; 8.5 |
| No loss, starved of CPU | 301; 259 | 3.6; 3.8 | 4.1; 4.5 | 8.5; 8.5 |
| 0.5% loss, starved: 86 and 91% were served | 381; 311 | | | 9.7; 9.8 |

So the packets fall by 12 to 14%. These runs cannot tell the tails apart, and relays may pay up to 0.8 ms a visit, which we have not traced. An earlier form, with the timer and 150 ms on every link,
had a longer p99 than bdd0f240 in two pairs of three (1.43 for 1.36, 1.55 for 1.61, and 2.16 for 1.71). **The tail still needs a quiet machine.**

## Not taken

| Option | Why not |
|---|---|
| The rendezvous circuit waits for the descriptor, so a dead lookup builds none | It saved 3 packets of 357, and [lengthens the p99 under loss](fewer-messages.md#a-visits-packets-against-its-tail) by 0.08 s. The introduction's stem cannot wait either |
| The lookup's middle goes on to the introduction point, which saves 9 cells | It would see the arc and the point, which together name the service. Not built |
| A dead lookup's spare circuits serve the next visit | Its vanguard would link two addresses |
| No first echoes at all; no eighth ones just after another | Neither saved another packet |
| Holding `IntroAccepted`, for 4 cells | Hedges go by it. Not tried again |

What is left is 200 cells that each cross a link alone, and the answer to most of them comes 10 ms after TCP has given up waiting. No option lengthens that wait.
So 260 needs either [datagrams](datagram-links.md) or 35 fewer cells. The largest spare ones are a stream's last end and its acknowledgement (14), the vanguard's echo (6) and the idle roster (9).

## BBR and small segments in the simulation

A scenario gets them with `congestion = "bbr"` and `mtu = 1260`. Together they add 4% to the packets. **They are not the default, since tests fail with them,** and real links have both:

- A dialler's first message no longer fits one segment. With that and this page's changes, the restart above breaks one to three owed fetches on each of four seeds, and none with full segments. We did not run small segments alone.
- With BBR alone, `ThinHost.ResumesItsSessionsBeforeItTakesNewVisitorsWhenTheClientsGuardDies` fails. With all the changes, 19 to 35 of its 60 sessions were left. Three tests of late vanguards, and another of `ThinHost`, then failed too.
  The model has no packet conservation in recovery, which may matter on 256 kbit/s, so the rig should judge that.
