# Why a restart of the relays never ended, and where a cut's tail goes

All figures are simulated, one run each. *Medium* is a scenario of `scenarios/` scaled to 14 machines, 84 relays and 9,500 clients, with the same load for each relay.
It takes a minute or two of CPU in place of ten.

## The restart

**The problem.** In `restart-relays-packets` the relays are away for 5 s, and nothing was served in the 225 s that followed. Counts by cause showed why: in the first
minute about 90% of all packets were clients' connections, at 7,000 to 15,000 dials a second. Queues stood at 5 s and a dial has 4 s, so nearly every one was wasted and begun again.

| Medium | Seed | Served in the whole run | Every slice over 99% from |
|---|---|---|---|
| Neither rule | 7 | 8%, all before the restart | Never |
| An idle client rests for 0 to 120 s before it dials | 7 | 8% | Never |
| The same, and again after each failure | 7 | 30% | Not in 105 s |
| A relay resets its origins' links | 21 | 7% | Never |
| **Both** | 7; 21 | 83%; 86% | 45 s after the return |
| Both, with one dial at a time for each colour and a rest after each failure | 21 | 85% | 55 s |

The runs of seed 7 also had an early form of [passes](passes.md), and the one with both rules reset every link.

Neither rule is worth anything alone. We had guessed that the reset was a detail. But a killed relay's kernel closes each link in four packets, and repeats them in a full queue.
One dial at a time gained nothing and would slow a visit's way to its standby, so it was left out. The rest is in `GuardWatch` and not in `Links`, where a dial that
was only waiting would have looked like a silent guard, and could have moved the client.

At full size, on seed 21, which was not tuned on, 99% are served from 65 s after the return. The goal was 45 s. The p99 stays just over 2 s for two minutes more, while each client's
first visit dials its guard. Five owed fetches failed, and seven visits were falsely `busy`. `restart-small` went from 14% to 100%. No restart under a packet limit was run on real processes.

**The cost.** After a cut (medium `cut-packets`, seeds 21 to 24, with passes), visits of the machines that stayed did worse with rests: 99.4, 98.5, 98.0 and 97.8%, against
99.7, 99.5, 99.2 and 98.8%. Those of the machine that returned did better: on seed 23, 315 of 376 in the last 40 s, against 218 of 374. Without rests its own dials keep
its queue at 3 to 4 s, so probably its relays come back into use only after the run's end.

## When the clients restart too

Medium `restart-packets` still served nothing for 145 s. Rests from the start, one dial at a time and 15 s for a dial had cut the dials from 2,300 to 500 a second, to no avail.
These are on seed 7, before [passes](passes.md). The nodes are back at 15 s.

| Idle clients | Served in the slice from 30 s | From 60 s |
|---|---|---|
| As they were. Dials are 80% of all packets, 4,200 a second | 0 | 0 |
| Send nothing until a rest is over: the floor | 59% | 72% |
| Dial as before, with 15 s for a greeted dial; rest after a failure; no stems over a slow link | 0.2% | 25% |
| Give up the first dial after 1.5 s; after 0.7 s, and rest | 0; 20% | 0; 60% |
| That with 1.5 s, and 15 s for a later dial | 0 | 0.4% |
| Also reset that dial, and build no stem until a visit: 1.5; 0.7; 0.35 s | 0; 27; 45% | 0; 72; 70% |
| **Also rest before probing a vanguard, a standby or a failed guard:** 1.5; 0.7 s | 8; 38% | 65; 68% |

We guessed that dials kept the collapse going, and tuned their limit, which only moved a cliff. Then we counted what each idle client began. It was **probes of vanguards**: 9,000 to 23,000 hybrid
handshakes in each 10 s, since one late stem has all four probed, and then all four behind the standby. They even moved guards for load alone, about 25 times a second. With those put off the limit
hardly matters, and 1 s lets a line with a round trip of 500 ms through.

The floor was not taken. Nobody can tell a crowd without sending something, so every client that restarts would pay 0.4 s on its first visit. The price of what we took: after a quick restart,
a client whose first dials need over 1 s says `ready` up to two minutes late, and asks no outsider for as long unless a visit waits.

### The roofline

What is left is the hosts. Medium can send 42,000 packets a second. These were counted with passes, with seven seats and the hosts' old election.

| | Packets | At the full limit |
|---|---|---|
| The relays' links to each other | 75,000 to 100,000 | 2 s |
| Every client's two links, begun once | 210,000 | 5 s |
| 2,545 services, at about 650 each: 28 stems, 20 directories and 10 points | 1,650,000 | 39 s |
| Visits at their usual rate | 15,000 a second | |

So with no visit served the work takes 46 s, and beside all visits 72 s. 99% of the visits need about 95% of the services. **65 s needs a cheaper start for a service.** A start looks the last descriptor up,
knocks at its points, registers three and publishes with one stem for each seat, which is 14 stems if nothing fails. Untried: one stem for all seats, as a lookup has, and no knock at a run that the same state folder ended.
Publishing with one point while the guard is strained, and adding two later, gained nothing: 47.7% against 46.3% in all, since the second descriptor comes while the network is still full.

| Full size, seed 31, not tuned on | 99% from, after the return or fault | Goal | p99 under 2 s from | Broken promises |
|---|---|---|---|---|
| `restart-packets`, at b905d555 | 165 s; it was 305 | 65 s | 175 s | 18 owed fetches, 115 `offline`, 22 `busy` |
| `restart-relays-packets`, at b79b19de | 45 s; it was 65 | 45 s | 175 s | 7 `busy` |
| `silent10-packets`, the same | 20 s | 30 s | 30 s, but for 30 s more when seats are replaced | None |

Medium `silent30-packets`, seed 7, with a `settling` of 60 s, serves 99% from 60 s, with a p99 still over 7 s. With a test network's `settling` all hosts republish within 2 s when the seats are replaced, and it falls to 89% again.
After the relays' restart the p99 stays near 2.1 s, probably since first visits dial their guards and two of a quiet service's three points are mended at leisure.

`restart-all-small` went from nothing in 65 s to every visit from 25 s after the return. On real processes, in one run of the rig, it served 98.7% from 25 s and all from 35 s.

## The tail of a cut

With no limit on packets, and 7% of the relays cut off, the p99 of the first three slices is 5.0, 5.0 and 4.2 s. So it is no queue. Most of it is visits whose own guard is dead, which nobody can refuse for them:
the step must be overdue, the ping too, then come 2 s of grace in a large network, and then the standby's dial, trunk and stem.

| Change | Result |
|---|---|
| No grace | 2.6, 3.9 and 2.2 s. Medium `cut-packets` 99.3% against 98.5%; medium `surge5-packets` level; `collapse-small` 73.0 and 73.7% against 76.7 and 77.4%. All with passes |
| A relay does not dial a next hop that is marked down | Medium `cut-packets` 98.9% against 99.4%. In medium `silent10-packets` a p99 of 6.9 s against 6.8 |

Neither was kept then. Later we logged each slow visit of a 3% cut, at 396 relays with no limit. There are two tails.

- **Until the marks are signed,** about 6 s, a third of the visits cross a dead relay, and a tenth of those twice. Each costs a hedge, after 1.1 to 1.4 s where a step takes 0.2 to 0.4. A young client has few samples, and those
  include relays' dials. The neighbour that knows the link cannot help, since it rarely uses any one.
- **After that,** nearly every slow visit is one whose own guard is dead, at 4.2 s, until its client hears of the mark. With the roster every 46 s, that lasts most of a minute.

| p99, s, with a `settling` of 60 s | The first 10 s | The next 30 s |
|---|---|---|
| Neither of the next two (4% of 200 relays) | 4.3 | 4.2 to 4.3 |
| A client whose guard is 100 ms late asks its standby for the roster | 4.3 | 1.75 to 1.85 |
| **After a cut, guards send the marks within 6 s** | 4.4 | 1.43 to 1.55 |

[Asking the standby](restarts-standby.patch) was built first. A review showed its price: 150 ms of load on a guard, or one lost packet, would show a client's address to its standby, at a moment that a service can choose.
Marks that come unprompted depend on nothing but the signed roster. They cost each feed about two thirds of a cell for a cut, and do nothing for the loss of one guard, which no p99 shows.

The first 10 s stay near 4 s. Beside the standby's word, dropping the grace gave 3.75 s against 4.13, which is too little to let load move a guard four times sooner. Hedging after two deviations and not four
gave 3.5 and 4.1 s against 3.8 and 4.2 over whole runs, and made `lossy` 7% dearer and slower. Quicker marks are the way that is left.

### Under a packet limit

**`cut-1000-relays` still collapses on seed 3,** now during the cut and not after it: nothing is served for 50 s, and 60% in all, at b905d555. It loses 9% of the relays, on a mesh that is still cold.
A quarter of the packets are TCP's repeats, and up to a third are relays' dials, which no window holds back.

| Seed 3 | Served in the first 10 s | In the next | Relays' pings in the first |
|---|---|---|---|
| At b905d555 | 38% | 0 | 99,000 |
| An unused link to a relay that is marked down is not pinged (kept) | 45% | 0 | 62,000 |
| That, and marks are not sent early | 64% | 8% | 62,000 |
| No early marks, and relays heed no mark and ping all the dead | 34% | 0 | 111,000 |

On the full `cut-packets`, seed 101, with admission, 97.7% are served with early marks and 99.5% without: 81% and 96% in the worst slice. That is with guards that have lag already skipping them.

So early marks make this collapse come sooner, but do not cause it. They cost over five packets for each client within 5 s, a fifth of the limit, and **`cut-3000-relays` has not been run with them.** Untried: put relays' dials under the shared window. A guard that has lag now sends no early marks; what that gains here is not measured.

## Left as they were

- A running client whose guards all drop packets notices one colour in seconds, when a visit waits, and the other only when its feed is overdue. To ping the other colour sooner would show that guard when the first fails, and that a visit is waiting.
- A [longer route](bugs/link/longer-line-taken-for-a-queue.md) still passes for a queue. We weighed taking a delay for distance while the node sends less than it once did with none. But a relay sends less in a collapse too, and one bulk transfer
  would set the bar too high for good. At an origin, the guard's word and a drained socket might do.
