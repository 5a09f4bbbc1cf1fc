# The tail of a visit after its introduction has left

Everything here is simulated, one run for each figure. "Before" is 978b29b6, and "after" is that with these changes and no others. [The patch](held-up-visits-trace.patch) has the traces.

**`starved-machines` still misses its p99 of 2 s.** These changes remove two classes of slow visit, and most of those that are left have a starved guard.

## The slow visits

Seeds 1 to 4 have 82,040 `well` visits, so a p99 of 2 s allows 820 to take longer. Each is put down to a struck guard if it met one, and else to the first struck relay of its slowest step.

| Over 2 s | Before | With the detour and the request's hedge |
|---|---|---|
| The client's guard | 732 | 760 |
| The host's guard, on a new session | 668 | 679 |
| The host's guard, on a session that the client already had | 178 | 12 |
| Such a session, at any other relay | 74 | Under 20 |
| **The host's middle to its point** | **305** | **11** |
| The host's vanguard to its point, or a way that it has since left | 244 | 329 |
| The request, at a vanguard, middle or rendezvous point | 121 | 113 |
| All else | 391 | About 460 |
| **In all** | **2,713** | **2,379** |

Guards alone are nearly twice what the goal allows. One popular host has most of a seed's slow visits, so seeds differ more than designs do.

## What changed

| Change | By itself |
|---|---|
| [A detour, and a new circuit for a busy point](bugs/intro/slow-way-passes-for-a-crowd.md) | The fifth row above. In seed 1 the slices from 10 to 30 s went from 4.4 and 3.4 s to 1.6 |
| A hedge for a request | The third and fourth rows. A call on a dead path seeks another after 0.66 s and not 0.81, and a first request after about 0.7 s and not 1.2 to 1.5 |
| [A lookup that outlasts the meeting](bugs/client/meeting-drops-the-lookup.md) | In four seeds it brought the second answer 1,853 times, and 199 new lookups were still begun. The p99 did not move beyond the noise |
| [One rendezvous for hedged hellos, and hellos that follow a host's new circuit](bugs/client/hedged-hellos-triple-the-joins.md) | Only together: see below |

| Seeds 3 and 4, with the first three changes | p99, s | Packets a visit |
|---|---|---|
| Hellos follow the new circuit | 3.33, 3.88 | 237.9, 225.4 |
| One rendezvous | 3.34, 4.42 | 237.8, 228.8 |
| Both | 3.13, 3.79 | 235.8, 222.1 |

**Forwarding the waiting hellos was at first a loss.** Each visitor had three, so the host spent the 2 s after its move on joins that nobody wanted. Of its visitors in the two seconds of that move, 119 were slow where 61 had been.

## All together

| | Before | After |
|---|---|---|
| `starved-machines`, fresh seeds 5 and 6: p99, s | 3.90, 2.90 | 3.61, 2.49 |
| Its packets a visit | 235.7, 231.0 | 235.9, 226.2 |
| `cut-small`, seeds 5 and 6: the worst slice, s | 3.1, 3.4 | 2.8, 2.7 |
| `silent3-light`, likewise | 1.9, 2.7 | 1.9, 2.3 |
| `slow-machine`, likewise | 3.0, 1.8 | 2.5, 1.9 |
| `slow-relays`, seeds 1 to 3: p99, s | 2.00, 1.90, 1.88 | 1.89, 1.89, 1.88 |
| `lossy`, seeds 1 and 2, of 600 visits each: p99, s | 1.46, 1.60 | **1.70, 1.64** |
| `calm`: packets a visit | 301.9, 278.2 | 301.5, 278.2 |
| `stays-overloaded-small`, seeds 1 to 3: served | 545, 565, 631 | 629, 522, 710 |

On the [scattered network](cut-tail.md), with no fault, the first form of the request's hedge fired once in 1,760 visits. On `lossy` it fired 8 times.

## The request's hedge in a surge

A hedge for a request is a resume, so it goes ahead of the guard's lottery. And a client that has been idle does not know that the network is full.

| `surge-small`, served in 12 seeds | |
|---|---|
| Every change but that hedge | 79,715 |
| The hedge, whenever the budget allows (e6ccff03) | 76,774 |
| **The hedge, after an echo that shows no queue and no lottery at the guard** | 77,975 |

The echo refuses nine in ten of them there, and costs a link round trip elsewhere. Two runs of one seed differ by about 400, so the 3.7% is probably real, and the 2.2% that is left may not be.
We did not find how the hedges cost so much: the one seed that we traced had as many resumes either way. Without the hedge, the other changes serve 41,646 in six seeds, against 41,261 before.

**A wrong guess.** We first refused the hedge while the guard was known to hold visits back. That changed nothing, since such a guard already stops hedges.

## What is left

With the same day's other changes too (f67b3f94), `starved-machines` has a p99 of 2.50, 2.35, 2.10 and 3.80 s on seeds 5 to 8. Every seed's worst slice is its first.

- **In seed 8, 197 slow visits still met a struck middle on a host's way to its point,** and 47 in seed 7. That is not traced.
- A first request that needs its hedge still ends at 2.1 to 2.5 s: the meeting, 0.7 s of waiting, 0.4 to meet again and 0.35 for the request. A quicker one would have to begin before anything is overdue.
- A request's patience grows with a slow vanguard's own handshakes, to over 1 s.
- A host hears that a rendezvous point is late long before its visitor gives up on it, and does not say so. That is about 10 slow visits in a seed. It was not tried.
- A hedge that a timer starts has its own rendezvous, since the rendezvous may be what is slow.
