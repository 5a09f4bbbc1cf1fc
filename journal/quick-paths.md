# Quick paths on uneven links

Stems are no longer dropped for being slow: that [failed a test of independence](hidden-pins.md). The
choice of vanguard stays.

## The problem

With lognormal links a cold visit's p99 was 1.85 to 2.07 s, and the goal is 1.6 s. Hedges do not help.
A slow path is overdue only when most of its time has passed, and a second attempt needs all of its own;
2 of 720 visits drew one. The tail is made of links that are just slow, and not all count alike:

| Link | Round trips of the 18.5 | May we choose it? |
|---|---|---|
| The client's to its guard; the host's to its guard | 3; 2 | No |
| Guard to vanguard, at each end | 3; 2 | Among four pinned relays |
| Vanguard to middle or rendezvous point, at each end | 3; 2 | Freely |
| To a directory, an introduction point, or the host's to the rendezvous | 3.5 | No |

Whatever prefers quick relays also prefers an attacker's, who can pay for good links. So each rule needs
a bound that holds whatever the timings are.

## A wrong first idea

"Use the quicker of the ready stems" does nothing by itself for a busy node. The pool fills with the
slow ones, and from then on each new stem is taken whatever its speed. For a node that is seldom used,
whose stems mostly expire, it is the best of three, and so trebles a quick relay's share. A gain has to
come from throwing stems away, and it is better to count how many.

## What was tried

`measure lanternhouse cold --links uneven`, seeds 1 to 3, at load averages of 30 to 320. Each run draws
new guards, and a p99 of 360 visits moves by up to 0.3 s between runs.

| Stems dropped, at most | Vanguard: quickest of | p50 (s) | p99 (s) |
|---|---|---|---|
| none | 1 | 1.27, 1.25, 1.10 | 2.07, 1.93, 1.85 |
| 1 in 5 | 2 | 1.08, 1.07, 0.87 | 1.71, 1.51, 1.48 |
| 1 in 5 | 3 | 1.13, 1.03, 0.86 | 1.83, 1.59, 1.38 |
| 1 in 4 | 2 | 1.04, 1.09, 0.93 | 1.59, 1.56, 1.49 |
| **1 in 4** | **3** | 0.98, 1.06, 0.85 | 1.55, 1.47, 1.38 |
| The same, as shipped | | 1.11, 1.02, 0.87 | 1.84, 1.45, 1.47 |
| 1 in 3 | 3 | 0.90, 1.03, 0.86 | 1.32, 1.47, 1.40 |

We took the mildest row that met the goal with some room. Its second run then missed on seed 1, where the
return visits on the same network gave 1.52 s; the load rose past 300 during it, but that was not shown to
be the cause. So the goal is met in five runs of six. What is left is mostly slow guards, which we will
not choose by speed. Tor drops the slowest fifth of its circuits.

## The skew

- **Middles and rendezvous points.** By construction a relay gains at most a third. In the unit test, a
  tenth of the relays with no delay at all end 12.1% of the kept stems, and they get the whole third only
  by making all others ever slower. Real nodes dropped 16 to 18% of their stems on uneven links, so
  there no relay gained more than 23%.
- **Vanguards.** The quickest of a node's four carries three quarters of its circuits, and the next the
  rest. That adds no relay to those who learn the guard, for which one circuit is enough. But a hostile
  vanguard that is quick sees three times as many of the node's circuits, and one who finds a host's
  vanguards can tell which is near its guard.

## The price

A dropped stem is three wasted handshakes, so about a fifth more stems are built. Where links are alike,
as in the yardstick's `cost`, none is dropped.

Load follows round trips and not only weight. In `bench/everyday/measure mixed`, where relays are short of
bandwidth, the two rules took visits' p50 from 1.49, 1.41 and 1.07 s to 1.24, 1.20 and 0.94 s. But the
median 4 MiB download went from 26, 26 and 27 s to 32, 42 and 26 s. Visits are the main job, so we accept it.

A favourite vanguard would carry all three of a service's introduction circuits nearly half the time, and
they wait in silence. So those alternate. `freeze` on uneven links gave p99s of 2.5 to 3.0 s in two runs,
with no failure.

## Opening links beforehand: not built

A link that is not yet open adds two round trips to the hop that needs it. Stems hide that for all but
three hops of a visit. On a network that had been idle since birth, with roughly 60% of its links open, visits
took 1.05 and 1.06 s at the median in two runs, and 1.25 s at worst, against 0.95 s.

Links between relays stay open, so each pair misses once in its life. At 3,000 relays and 5% churn an
hour, 125 links are born a second, against about 130,000 uses at the target rate: one use in a thousand,
and about 0.3% of visits, by arithmetic. Opening them all beforehand would cost each relay 3,000
descriptors and handshakes at every start, to save 0.1 s in a network too quiet to need it. Letting a
cell ride in the link's first message would save only half of that, and that cell would lack the link's
forward secrecy.

## Hedges under overload

A client earned eight hedges a second whatever came of them, so when everything was slow it multiplied
the load. A dead relay never answers, while an overloaded one answers late. So a late answer now halves
the saved hedges, and stops the clock from earning more for 2 s. In the unit test that turns over 120
needless hedges in 10 s into under 12. Its effect on a real collapse was not measured here.
