# Why a cut collapsed a large network

With one machine of eleven cut off, `cut-1000-relays` served 18% of its visits, and none from 30 s on, though its calm traffic is 56% of the limit.
Three bursts tipped it, a broken measure of lag kept guards from rationing, and upkeep then kept it down. The rules that came of this are under
[Silence and Lag](../docs/protocol/link.md#silence). [Later figures](results-0.4.1/overload.md#surges) were in the manual.

Everything here is simulated, one run for each figure. *Third* is `cut-1000-relays` at a third of its size, with 2,200 packets a second for a machine and a cut of 35 or 50 s.
It takes one CPU-minute, and is harsher than the original. We tuned on its seeds 3 to 6. Its outcome swings between 70 and 100% on small changes, so only what held on several seeds means much.
[cuts-trials.patch](cuts-trials.patch) has the counters and most of the switches.

## Where we began

At bec1e378:

| Scenario | Served |
|---|---|
| `cut-3000-relays`, seed 101 | 69.5%; 29% in its worst 10 s and 95% in its last. 79% without early down marks. c082362 served 84% on seed 1 |
| `cut-1000-relays`, seeds 3 and 102 | 18%. c082362 served 24% on seed 102 |
| `surge5-packets`, seeds 101 to 103 | 98, 70 and 81% of capacity |
| `steady220-relay-cpu`, seeds 101 and 102 | 74 and 40%; with seven seats, 94 and 56% |

| Tried on seed 3 of `cut-1000-relays`, without early marks | Served | In the last 30 s |
|---|---|---|
| Nothing; seven seats; one dial at a time | 20, 21, 17% | 0 |
| Relays wait 30 s for a dial or a pong | 30% | 0 |
| An unanswered poll counts as full, which lets a stranger move a guard's terms | 36% | 54% |
| Both | 55% | 99.4% |

## What tipped it

Slices of 10 s hid it. In steps of 2 s, in thousands of packets a second, against a limit of 70:

| Seconds after the cut | Before | 2 | 4 | 6 | 8 | 10 |
|---|---|---|---|---|---|---|
| To the dead machine: pings at the down marks, and their repeats | 0 | 2 | 10 | 23 | 13 | 4 |
| Clients' roster: the early marks | 1 | 2 | 1 | 12 | 23 | 28 |
| Ends of clients' circuits, as 12,000 links closed together | 0.5 | 0.6 | 1 | 4 | 28 | 20 |
| All | 43 | 46 | 73 | 84 | 105 | 96 |

None of that was urgent: nearly all of those circuits were idle. So a relay now probes one link in 2 s, and finds out at once only where a cell is leaving anyway.

## What each step gained

Each row has those above it.

| Step | `cut-1000-relays` | Third |
|---|---|---|
| One probe a second; a link that TCP cannot deliver on is kept; 15 s for a dial; no early marks | 79%: nearly all during the cut, and **none from 30 s after the return** | |
| One poll for each alarm, and eight unanswered at most; dials rationed under lag; a window that bites on a quiet relay; fewer verdicts | | 67, 62% |
| One probe in 2 s; keep-alives after 300 s | | 100, 99.96, 77% |
| A relay that returns is listed after 20 s | 99.94, 99.98%, with a hold of 8 s | 99.96, 99.93% |
| Early marks again, for `cut-small`; the new measure of lag; keep-alives by the number of links | 100, **80%** | 89, 64, 85%; without the marks 100, 99.96, 78% |
| No early marks for a loss of over a twentieth; relays ping after 12 s; fewer pings and polls under a relay's own lag | 99.96, 99.97% | 100, 100, 99.95% |

The return was as bad as the cut. The machine that came back had its own clients and hosts to repair, and got its share of everyone's traffic at the same moment.

## Why guards did not ration

We had assumed that answers to polls did not come. They came, and were wrong: in `surge-small`, relays behind a queue of seconds said "calm" about three times in four.
Lag was the least of the last four pongs *to arrive*. A peer on the same machine answers at once, a link with a ping outstanding was skipped, and no ping left while the window held a link.
Now samples count in the order of asking, a missing pong counts as late as it is, near peers are passed over, and a late pong brings three quick pings. Those were not tried apart.
The rule that a guard needs seven answers stays, so a stranger who delays its line still moves nothing.

| `surge-small`, served a second; the goal is 56 | Seed 1 | 2 | 4 |
|---|---|---|---|
| The old measure, with the other changes | 42 | 39 | 7 |
| That, rationing when a third of the answers are full | 42 | 28 | 8 |
| That measure, and a lottery for the guard's own lag over 400 ms | 76 | 58 | 34 |
| **The new measure** | 91 | 92 | 75 |
| That, rationing at a third | 91 | 93 | 65 |
| That measure, and the own lottery, which a stranger could set | 92 | 91 | 82 |
| That measure, without the window's quicker bite | 91 | 90 | 73 |

## What keeps one machine down

One machine with a queue of 4 s is worse than a dead one: most visits cross it, its beats still come, and too few relays are full for guards to ration.
Each packet to or from it is sent about five times. Over half of what it sent was pings, polls, dials, roster and check-ins, with their acknowledgements. Hence the last step above.

| Also tried on Third | Served | Beside | Verdict |
|---|---|---|---|
| No refusals for lag | 78, 36% | 99.96, 77% | They stay |
| Refusals at 0.4 times the lag | 100, 75% | The same | No gain, and more false errors |
| A link waits 8 s for the window, and not 2 | 100, 75% | The same | No queue passed 0.8 s, and it recovered. Later 4 s did as well |
| Acknowledgements always wait for data | 92, 78% | The same | It saves 3 to 4% of calm packets |
| Visible relays refuse 3 in 4 from 60 ms of lag | 88, 67, 89% | 89, 64, 85% | No gain |
| The window as it was | 52, 53, 41% | 89, 64, 85% | A quiet relay looked at its links only when 16 were listed, so late ones had arrived |

## What a review found

| Fault | Mend |
|---|---|
| The 20 s began again at each late beat. After one outage, a 5 s delay in every 20 s kept a relay down for good, and so would move a guard's users | They count once for each mark |
| Rationing dials above 800 ms of lag failed a guard's dial to a vanguard at once, so load could move a guard | That rule is gone. Its gain was never measured alone, and the figures above are from before |
| One relay could make another redial it without end, many times over | One series for each peer, of 20 dials |

A listed relay can still use up a neighbour's budget for a while, which delays dials to relays that are wrongly marked.

## All 3,000 relays

One run of `cut-3000-relays` on a fresh seed, 201, at bd3b563d, which is before those mends. It served 99.992%, with no `offline` and no broken promise.
Its p99 is 2.46 s, so it still misses its goal of 2.

| | Calm | The cut's first 10 s | From 20 s after it | The minute after the return |
|---|---|---|---|---|
| p99 by slice, s | 1.3 | 4.8 | 1.5 to 1.8 | 2.1 to 3.4 |
| Thousands of packets a second, of 800 | 432 | 582 | 496 to 512 | 496 to 609 |
| Of those, hosts' stems, publishing and closes | 36 | 103 | 97 to 124 | 115 to 144 |

Hosts' publishing is the one rise that lasts. It proved to be [for the next period](cut-tail.md#two-wrong-guesses), and not for the cut.

## What it costs, and what is left

- An idle circuit through a dead relay may look whole for a minute or more. A visit that takes one loses about 0.3 s.
- With the authorities down, a frozen neighbour is given up after 15 s, and not 3.
- A wrong mark lasts 20 s longer.
- A stalled link that is owed no answer can refuse circuits for 9 s after its queue has gone. Ending that at TCP's acknowledgement failed one visit of `SlowGuard`, which we did not trace.
- The p99 of `cut-1000-relays` is 4.6 s, and 7 s just after the cut. A client waits about 3 s for a dead guard, until its roster has the mark.
- The return still takes 89% of the limit for 10 s, mostly for origins' stems and publishing.
- The bound of a twentieth on early marks lies between the two losses that we ran, 4 and 9%. Below it they still cost a client an extra cell.
- A dial is still nine packets, and check-ins an eighth of a sparse network's.
