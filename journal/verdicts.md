# Errors that rest on evidence

## The problem

A visit's error was decided in five functions (`review`, `hopeless`, `may_be_offline`, `verdict` and `fail`), each of which had grown with every bug. They were wrong both ways:

- A live service was `offline` after a cut: 3 visits on real machines, and 237 in a simulation of 3,000 relays. A point said "gone" the moment that a circuit broke, and a
  point that could not be reached counted as one that had no host.
- A draining host was `timeout` after 48 attempts, with advice to check the connection. Its "gone" was the same message as a broken circuit's, so each one put the verdict off.
- A visit to a dead host polled three points and a quorum every 2 s, and cost [14 to 16 good ones](bugs/client/dead-host-cost.md) in bytes.

The client was guessing at what only the point knows: how long the host has been away, and how it left.

## What we built

The point keeps a [lease](../docs/protocol/introduction.md#leases), and says which of five things it knows: silent, declined, broken, withdrawn or lapsed. The client
keeps the last word of each point, and one pure function gives the error and when it is due. A cap on the wait is then one constant.

| Question | Options | Choice |
|---|---|---|
| How long is a lease? | 10 s, so that a killed host is `offline` within one visit, as before. But a host behind a slow guard has been seen to take 40 s, and a broken circuit can go unnoticed for 52. Or minutes, and then a killed host on a test network is only ever `timeout`. Or the host's choice, which would tell visitors when its guard is strained | By what the point itself has seen: the network's size, whether the host was late before the break, and whether this relay is refusing circuits |
| How does a visitor wait? | The point holds the hello for the host's return. That breaks the promise of an outcome in 6 s, and the host would refuse so old a hello. Or it answers at once and keeps only the circuit | The second. A return costs one more attempt |
| Which points are watched? | Those with a lease, or all | All. A quiet host mends only one point at once, and that may be one whose lease had ended. Its "lapsed" would be stale just when the last lease ran out |
| Is a withdrawal sealed? | It could be a refusal, which no point can forge. But a standby takes any sealed refusal as life, and a host that has exited can seal nothing | No. Every point must say so instead |
| Is a withdrawn host `offline` at once? | It would be true | At 9 s, since a visit during a restart was served before, and still is |

These were weighed on paper. Only the choices were built.

## Results

Simulated, seed 1. The counts are of visits with neither end cut off.

| Scenario | Build | Served | `offline` | `busy` |
|---|---|---|---|---|
| `cut-1000-relays` | 0.3.0 | 45.5% | 10 | 204 |
| | Leases, and a first form of the rule for `busy` | 77.0% | 0 | 10 |
| | Final | 77.3% | 0 | 5, and the check calls 3 false |
| `cut-packets` | 0.3.0 | 97.4% | 0 | 83 |
| | That first form | 97.6% | 0 | 74 |
| | Final | 97.6% | 0 | 13, and the check calls 2 false |
| `collapse-small`, seeds 1 to 8 | Just before | 84.8% | 5 | 31 |
| | Final | 80.4% | 0 | 7 |

No run had a false `not_found`. The simulation's keep-alives were mended between 0.3.0 and the later runs, so the gain in served visits may not be this design's.
The loss in `collapse-small` is not explained. Probes and the shorter wait for a relay each cost under 1% when switched off alone. Switching off the reuse of circuits and the more frequent review gained on one seed and lost on another.
It may be chance. A later change that only made hedges fewer moved seed 1 from 77.3% to 82.2%, and seed 2 from 80.6% to 74.7%. If runs differ by 5 points like that, two means of eight differ by 2, and 4.4 is twice that.
We did not run enough seeds to tell.

The cost of a visit to a host that was killed a second before, on the client's line, with real processes:

| | kB | Attempts | Lookups |
|---|---|---|---|
| A good visit | 28 to 30 | 1 | 1 |
| 0.3.0 | 402 | 18 | 8 |
| Watching, longer pauses after a quorum, and forks from a trunk that has worked | 88 | 3 | 5 |
| And keeping a rendezvous that no hello has named to the host | 66, 67, 80, 89 | 3 | 5 |

In simulated cells over all links it is 2.2 to 2.5 good visits. A draining host is `offline` after 9 s and 3 attempts.

## A lease that has only just ended

At first a lease's end gave `offline` at once. On a small network that is 10 s after the break, and a standby needs about 13. So a visit that began at 8 s failed after 2, where 0.3.0 waited 10 s and was served.
We visited one of twenty services every 1.5 s, with real processes, and counted `offline`. One run each:

| The host | 0.3.0 | At first | Now |
|---|---|---|---|
| Is killed, and has a standby | 2 | 9 | 4 |
| Is stopped, and has a standby | 3 | 9 | 4 |
| Is killed, and started 12 s later | 2 | 8 | 2 |
| Has its connections refused for 14 s | 5 | 13 | 5 |

A longer lease would make every killed host `timeout`. Waiting 9 s after any lapse would slow each visit to one that is long dead. So a lapse counts as a withdrawal for the visits that saw it happen, and for all until 30 s after the break.

## False `busy`

Leases did nothing for it, so we logged the source of each busy reply in `collapse-small`. We had expected hellos that grew old on their way, and had given those a verdict of their own, *late*. They were 2 of 53.
37 were refusals of joins that ran out of time, which a host called busy if any hello had lately been delayed by 0.4 s. The rest came from points that had cut a slow host to two unanswered introductions, and took that for spent credit.

Each now needs a crowd: five at one point, spent credit, a queue at the host, or the host's own "full". Below that, the answer is unheard or a failed rendezvous, and the visit goes on.

What was left was a service with a few visitors whose hedges piled up at one point. From there, and from the host, that looks like a host behind a slow guard with six visits a second,
which is promised `busy`. Two things have since taken the pile away: a visit gives each point [one hello](#the-cost-of-a-silent-host), and guards [admit visits](passes.md) before the network is congested.
A point now goes only by the host's word and its credit. The check found no false `busy` in `collapse-small` (two seeds), `restart-small`, `surge-small`, or an 80-relay cut and freeze; before, it found 5 in one of those runs.

A host still takes five late hellos at one point for a crowd, so the fault is rarer and not impossible. A least rate of visits for `busy` would be wrong: a host whose downloads fill its line is busy at one visit in 2 s.
Left to try: 17 of 18 visitors who were told `busy` in `surge-small` had a strained guard themselves, so a busy that only lateness supports could be marked, and such a visitor say `overloaded`.

## The cost of a silent host

A frozen host still cost 19 good visits. The visit hedged 1, 3, 4, 4 and 4 times while the points held its hellos, and each hedge went down the same frozen
circuit as the hello before it. `IntroAccepted` had been telling it where the stall was all along: with no such word the trouble lies between the point and the host, and no new path of the client's can help.

Simulated cells over all links, for a visit a second after the loss, with 80 relays. A good visit takes 95 to 110. The figures include about 200 cells that an idle host and client send in the 30 s measured:

| Each row adds to the one before | Killed | Frozen |
|---|---|---|
| A point that holds an unanswered hello gets no other, the trunk that reached it is kept, and one seat is polled in place of a quorum | 407 | 615 |
| The error comes at 8 s, before the points' 15 s of watching end and all are asked again | 355 | 556 |
| While any point holds a hello, each gets one. A round of three hedges had gone to the one point that was left | 404 | 516 |
| No quorum while a point has the host's circuit | 404 | 507 |
| And a poll every 6 s in that state, in place of 2 | 404 | 444 |

The first two rows were measured 30 s earlier in the host's life, when its upkeep was less. Without the upkeep, six seeds with 24 and 80 relays give 1.5 to 2.4 good visits for a killed host, and 1.7 to 2.6 for a frozen one.
One rendezvous for all three hellos would save about 35 cells more, by our count, and was not built.

## An error within 8 s

The plain way is to end every visit at 8 s. We tried that, to see what evidence the visits had that it cost. Each run has 80 relays and 550 to 1,840 visits with neither end cut off:

| Fault | Failed, with a limit of 30 s | With 8 s for all | Of those, every point had missed the host | Some had, and the rest were out of reach |
|---|---|---|---|---|
| A tenth of the relays freeze (two seeds) | 0, 0 | 1, 2 | 0, 0 | 0, 1 |
| Three tenths freeze | 14 | 33 | 0 | 1 |
| A tenth of the machines are cut off | 0 | 2 | 0 | 0 |
| All relays restart | 0 | 12 | 1 | 1 |

So a flat limit fails 0.1% of the visits in a cut, which is all that the goal of 99.9% allows. It would also fail the first visit after a laptop changes networks, since a client gives a silent link 10 s.
But visits with evidence against the host are seldom served later, and for a host that is cut off they are nearly all of the errors. So the limit applies where there is evidence: the points' word,
refused circuits, or two lookups with no quorum. It grows with the client's measured patience, for slow lines.
At first it forgot the host's line: 2 of 188 visits to a host behind a slow guard timed out, where they had been `busy`. So it now counts from the host's last sign of life.

A point also says when a silent host has lately been slow, and the visit then waits 20 s. A host's first silence has no such mark: behind a 60 kB/s guard, 4 visits of 207 timed out on one seed in 24.

That leaves late errors for a client whose own line is dead (24 s, after two lookups), and in an overload. There a visit is late if a point held it, or its guard's lottery was off at 7.9 s and came back. We tried two cures, one run each:

| `overloaded` comes at 7.9 s | `collapse-small`, seeds 1 and 2: served; late errors | `surge-small` |
|---|---|---|
| If the guard turns visits away now (kept) | 56%, 75%; 130, 69 | 31.0%; 91 |
| If it did so at any time in the visit | 66%, 77%; 78, 52 | 32.1%; 103 |
| And even if a point holds the hello | 63%, 76%; 65, 49 | 31.0%; 52 |

Neither ends the late errors, and the gain in served visits is within this scenario's noise. The first is worth trying on more seeds: keep `Evidence::overloaded` once it is set, and review from the first second.

On a small network a lease ends at 10 s, and `timeout` at 8 s would have taken the place of `offline`. A lease of 7 s would call more live hosts `offline`. So a point says when its lease is short, and the visit waits for that one.

## Costs

- In a network of 80 relays or more, a killed host is `timeout` for 2 minutes, where it was `offline` after 10 s. One that loses its power is so for 3 minutes more.
- A host that takes the place of a frozen one, and was not listed before, is found up to 6 s late.
- A host that is away from all its points for 8 to 20 s now fails visits that it served late.
- [Probes](bugs/intro/frozen-third-hops.md) add about 1% to the target's packets, by our estimate.
- A visitor is told when a host returns, and can infer when its circuit broke. Polling showed both before. A long lease shows that the host had been late, as `crowded` does.

## Smaller choices

A visit with no evidence goes on for 30 s, and not 8, since nearly all such visits are served in the end.
