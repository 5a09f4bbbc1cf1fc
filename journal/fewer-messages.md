# Fewer messages from clients and hosts: trials, none of them merged

Since then the shared cell, the spared echo and delayed acknowledgements [have been built again](delayed-acknowledgements.md), in other forms.

A restart of every node takes [165 s to mend](restarts.md), because each service's start costs about 650 packets. A visit at the target's mix costs about 355, and the goal is 250.
All figures are simulated, on top of bec1e378, and are seed 1 alone unless said. *Medium* is 14 machines and 84 relays, with the same load for each relay.

| Patch | Has | Why it is not merged |
|---|---|---|
| [fewer-messages](fewer-messages.patch) | One publication after a restart; errands that share a cell; reserves one by one; no echo just after a visit's question | It was never built without the next, and has not passed every test. See [the end](#before-merging) |
| [one-stem](fewer-messages-one-stem.patch) | One stem for all of a publication's seats | One middle would see the arc beside the host's vanguard, with no seat as an accomplice |
| [accepted](fewer-messages-accepted.patch) | A listed point holds `IntroAccepted`, as a seat does | The p99 under loss. The figures are of a form that held it for every try |
| [trials](fewer-messages-trials.patch) | A late rendezvous; no quick acknowledgements | The same |

## A host's start

The second publication and the point's wait have [since been mended](bugs/directory/slow-start-false-errors.md), and so has [the lookup](bugs/directory/host-lookup-shows-arc.md).

**A restarted service publishes twice.** Its lookup finds the last revision, but only the membership is told. So the publisher sends count 1 to nine seats on nine stems, is shown
the old descriptor, and does it all again. The first patch tells the publisher. We found this by reading, and did not measure it apart from the one stem.

| Medium `restart-packets` | Served | Every slice over 99% from, after the return | False `offline`; `busy` | Owed fetches failed |
|---|---|---|---|---|
| As it is | 74.2% | 115 s | 13; 2 | 27 |
| With the first three patches | 84.6% | 75 s | 0; 0 | 19 |

`offline` is wrong when a service has not published by the time that a restarted point stops calling unknown tokens unheard. A quicker start only gets in ahead of that.
Unlike a lease, that time is not renewed while the relay refuses circuits.

A host's first lookup already shows one middle five seats of the arc beside its vanguard. The one stem would show that at every publication, and not only when a host looks.

By our count the start would then be about 230 cells: 46 to look up, 66 for three points, 63 to knock at the last run, and 55 to publish. Untried: fewer knocks, and one point at first.

## Reserves under overload

When relays' CPU is short, every errand is overdue, so a middle sends all four reserves and passes back five descriptors. In medium `steady220-relay-cpu`, lookups took 34,000 to 54,000 packets in a slice.
With the first three patches and a late rendezvous they took 27,000 to 43,000, and 90.6% were served in place of 84.5%. The rest were `overloaded`.
A slow lookup still asks all nine seats, even when none has answered and the stem is the likelier fault. Untried: to widen only after an answer.

## A visit's packets against its tail

`lossy` with separate hellos, 1,000 clients, 200 services, no downloads, and 40 visits a second for 1 kB. Each row is a mean of seeds 1 to 6, whose p99s spread by about 0.02 s. Calm waits did not move, but with a late stem, which was not run in calm.

| | Packets for a visit | p50, s | p95 | p99 |
|---|---|---|---|---|
| As it is | 257.5 | 0.982 | 1.284 | 1.384 |
| The first two patches | 253.4 | 0.981 | 1.283 | 1.403 |
| Those with the old echoes, and `IntroAccepted` held | 249.2 | 0.982 | 1.289 | 1.419 |
| Those with the old echoes, and no quick acknowledgements | **224.8** | 0.982 | 1.310 | 1.438 |
| The first three patches | 245.7 | 0.981 | 1.286 | 1.417 |
| And the rendezvous forks once there is a descriptor | 246.8 | 0.981 | 1.287 | **1.494** |
| And so does the introduction's stem (seeds 1 and 2) | 246.3 | **1.137** | 1.444 | 1.559 |

We expected a late rendezvous to be free, since it has 4.5 round trips to spare. Probably one lost packet lets the join arrive first, and it is refused. A rendezvous point that held an early join might cure that.
It saves a dead lookup 6 cells and one handshake. We also expected needless cells to cost nothing when dropped, but each saving lengthened the p99 a little, perhaps because a later packet is what shows TCP a loss.

Linux acknowledges at once after a pause, unless `TCP_QUICKACK` is cleared, and that must be done again after each delayed acknowledgement. It is the largest saving that we found, and was tried only in the simulator's TCP.

## The goals

`cost-mix` was scaled to 84 relays and 120 visits a second. It took 357 packets a visit; 346 with the first three patches and a late rendezvous; and 303 with no quick acknowledgements as well.
The pages drawn differ by about 7 between runs. So these do not reach 250.

In `cost-dead` a lookup takes 55 cells and 110 packets, without the roster. Its trunk takes 8 cells, its middle 6, and five seats 16. That is over half already, and isolation forbids sharing the first two.

With a tenth of 40 relays frozen, at 16 visits a second, the p99 is 3.2, 4.2, 4.0 and 3.2 s on seeds 1 to 4. With the first three patches it is 3.3, 4.0, 3.5 and 3.0. The goal is 2.

## Before merging

With the first two patches on d5279170, the unit tests of `relay`, `directory`, `client` and `circuit` pass, and all but one of `simulate`. Those of `service` and the end-to-end tests were not run to their end.

`OneHost.ItIsFoundIfARivalDiesAfterTakingOverWhileItsPointsWereCutOff` fails: in its eighth trial the rival needs 13 s to be reachable, and has 10. It has no working point for 8 s, which is a dial's limit, and its first
try at publishing then takes 5 s, as in the other trials. We guessed that it had drawn the three relays that were cut off. But the test still failed when a silent first point was replaced after 2 s.
