# The tail of a visit across a cut

[Cuts no longer collapse a network](cuts.md), but the p99 of `cut-3000-relays` was 2.46 s against a goal of 2. We traced every circuit of every visit, sorted the slow visits by the first dead relay
on their paths, and mended four causes. Everything here is simulated, one run for each figure. [cut-tail-trials.patch](cut-tail-trials.patch) has the traces, the switches and these scenarios:

| Name | What it is |
|---|---|
| *Light* | 300 relays on 30 machines, 4,000 clients and 40 visits a second. One machine is cut off for 70 s of 130. Packets are not limited |
| *Tenth* | A tenth of `cut-3000-relays`, on 30 machines with a third of its packet limit. It is harsher: one host's burst is as large as before, and `settling` is 5 s and not 30 |
| *Scattered* | 144 relays at 12 sites, 5 to 200 ms apart, with no fault. It shows what quicker hedges cost |

## Where we began

At 561cc002, on seed 301:

| Scenario | Result |
|---|---|
| `cut-1000-relays` | 99.98% served, a p99 of 4.6 s, and one false `busy` |
| `cut-packets` | 99.91%, and 5.8 s |
| `surge5-packets` | 108% of capacity, and a p99 of 2.5 s afterwards |
| `surge2-relay-cpu` | 65% of capacity, 24 false `not_found`, and 140 s to recover |
| `restart-relays-packets` | 99% after 70 s, and 3 owed fetches failed |
| `cost-mix` | 345 packets a visit, against a goal of 250 |

## Two wrong guesses

**Hosts do not republish because of the cut.** Their traffic triples at that second because the next period's ring is announced then, 300 s before the rollover.
In Light we put the cut 20 s earlier. Hosts then sealed 1 to 5 descriptors in each 10 s after it, and 70 to 90 from the announcement on.

**Slow failover from a dead guard is a third of the tail, and no quicker rule would bring it under 2 s.** The standby is dialled at 2.86 s, or at 0.86 s without the grace.
The visit then needs 1.4 to 1.5 s more. So the grace stays, since it keeps load from moving a guard.

## The slow visits

A visit counts as slow here if it met its service after 1.67 s, since the first byte takes 0.33 s more. These are Light's seeds 1 and 2 together, 9,617 visits.

| The first dead relay | Before | With the lower of two samples, and the rendezvous hedge | Why it was slow |
|---|---|---|---|
| The client's guard, until the client has the mark | 27 | 27 | The failover above |
| The client's guard, **after its return** | 3 | 2 | TCP's back-off |
| On the host's circuit to its point | 19 | 12 | Only the missing greeting shows it. Until the host mends it, each such point costs another 0.35 s |
| A middle | 18 | 1 | A patience of 1.1 to 1.3 s, for a step of 0.2 s |
| The client's vanguard | 11 | 5 | The same; and the hedge's stem may have the same vanguard |
| The rendezvous point | 8 | 2 | The visit waited for the greeting |
| The introduction point, or a seat | 5 | 3 | The patience, or a second dead relay |

## The roofline

A visit depends on 12 relays: five of the client's, the point, three on the host's circuit to it, and three on the join. With 3% dead, 31% of visits cross one until the marks are signed, about 6 s.
That is 1.0% of a run of 180 s, so the p99 is decided by what one dead relay costs. A calm visit takes 0.9 to 1.3 s, and one hedge at best about 0.6 s more. Two kinds cannot be under 2 s:

| | Share of `cut-3000-relays`, by arithmetic |
|---|---|
| A dead guard: 3% of visits, for 6 s and half of the 17 s over which a guard spreads the marks | 0.24% |
| Two dead relays in turn | 0.2 to 0.3% |

So about half of the 1% is spent, and the best p99 for this design is that of one hedge, 1.6 to 1.7 s. With 9% dead, as in `cut-1000-relays`, dead guards alone are 1.7% of visits,
since marks for so wide a loss are not sent early. Its p99 is then the failover's 4.3 s, whatever else is done.

## A client's patience

A new client has two samples of other links: its vanguard's handshake, and its middle's. A relay's dial adds two round trips, which triples the first and doubles the second.
The client then expected that of every link in a step, though a step opens one new link at most.

| Estimate; all but the first with the rendezvous hedge | Light, seed 2: p99, s | Scattered: needless hedges of an attempt | Packets a visit |
|---|---|---|---|
| As it was | 2.09 | 1.0% | 253.7 |
| As it was | | 1.5% | 254.3 |
| The lower of two samples in a row | 1.75 | 16.6% | 278.7 |
| That for the mean, and raw samples for the deviation | | 10.7% | 269.2 |
| **No sample from a vanguard's handshake** | 1.74, with the two mends below | 5.4% | 261.0 |

On even links the lower of two looked free. On uneven ones it learns the quickest vanguard's link, and takes every link for that.
In the last row hosts had the rule too. They have samples enough, so only clients keep it. That leaves 4.7% and 260.4 packets, or 2.6% more than before.

## The return

**Links in TCP's back-off.** A client that hears of the mark closes its circuits, and its kernel repeats those cells at gaps that double. Nothing pinged the link, so it was kept.
When the guard was listed again the client went back to it, and heard nothing for up to a minute. Now a marked guard's quiet link is pinged, and a dead one given up.
In Tenth, 20 visits were slow behind a returned guard, from 20 to 70 s after the return; with the ping, none.

**A host took its own outage for its directories'.** Every audit failed, so it forgot all holders, and came back to send each descriptor to every seat and spare. That all crosses its few guards and vanguards.
Now it audits nothing while it is offline. It had also been starting 1,200 to 4,800 doomed circuits a second.

| Tenth, seed 1; each row has those above | p99, s | In the cut's first 10 s | Its second | The return's first 10 s | Its second | The worst after that |
|---|---|---|---|---|---|---|
| As it was | 4.46 | 8.4 | 5.1 | 2.9 | 5.2 | 3.5 |
| The lower of two samples, the rendezvous hedge and the ping | 2.51 | 5.0 | 3.1 | 2.5 | 2.3 | 1.7 |
| No audits while offline | 2.56 | 5.0 | 3.1 | 3.0 | 1.7 | 1.7 |

So the last step shortens the return's trouble, and does not move Tenth's p99. Its host has 133 services, and those of `cut-3000-relays` have 400.

## The four mends together

| On seeds that we did not tune on | Before | After |
|---|---|---|
| Light with a `settling` of 30 s, seed 11: p99, s | 2.17 | 1.93 |
| `cut-1000-relays`, seed 301: served; p99, s | 99.98%; 4.6 | 99.97%; 4.58 |

The second was run at e83cb167, so it has other changes too. Its three failures are timeouts. Tenth and `cut-3000-relays` were not run with the final estimate of patience.
The rendezvous hedge, the estimate and the ping were not run one at a time across a cut, so only the counts by cause tell their gains apart.

## A surge on relays' CPU

At 60 relays, with the same load for each, `surge2-relay-cpu` serves 68 visits a second, which is its capacity, and is normal 20 s after the surge. So that size does not show the full scenario's miss.
It does show the guards' share swinging. It falls from 0.4 to its floor of 0.1 while the first backlog drains, overshoots to 0.8, and takes 35 s to settle near 0.35.

## What is left

- A hedge takes the one stem in stock, which may have the same dead vanguard. That is a quarter of the time on even links, and should be more where one vanguard is the quickest. Such a visit took 4.8 s.
- Seats are replaced a minute after the cut, and hosts send them descriptors within `settling`. With Tenth's 5 s that slice has a p99 of 3 s.
- Origins still have no single owner of retries and upkeep.
