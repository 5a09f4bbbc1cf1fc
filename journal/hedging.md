# Hedging a visit

## The problem

One attempt at a visit crosses about 13 relays: the client's stem and the introduction point, the
host's circuit to that point, the host's stem, and the rendezvous circuit. With a tenth of the relays
frozen, 0.9^13 or about a quarter of attempts work, and nothing reports the rest. Tor fails 6 to 11%
of new visits in that case. The aim was no failure and a p99 under 5 s, with no cost in calm.

## How many hedges in a round

The real state machine ran against the mock network of its unit tests: 50 ms links, patience of 1.75
times the usual time, no hedge budget, and each attempt working independently. Of those that do not,
a third are silent before the point and the rest after it. There were 20,000 seeds for each row.

| Hedges in successive rounds | 25% work: p50, p99 (s) | Attempts | 90% work: p99 (s) | Attempts |
|---|---|---|---|---|
| 1 each | 1.62, 8.43 | 4.12 | 1.27 | 1.11 |
| 1, then 2 each | 1.62, 6.08 | 4.40 | 1.27 | 1.12 |
| 2 each | 1.27, 5.97 | 4.50 | 1.27 | 1.21 |
| 3 each | 1.27, 4.67 | 4.93 | 1.27 | 1.31 |
| **1, 3, 4, 4, 4, 2, then 1** | 1.62, 4.33 | 4.88 | 1.27 | 1.13 |

No visit failed. A single first hedge
keeps the common case, one slow link, as cheap as never fanning out. The tail falls off again so that
a service which accepts and never comes cannot draw circuits quickly. The model is kind in one way
(real attempts share a guard, and fail together) and harsh in another (a real node learns which
relays to avoid).

## Two deadlines for an attempt

The point answers "waiting" after 4 round trips, and the greeting comes after 7.5. Timing only the
greeting would lose half a second on every frozen stem or point, and would not say which circuit to
suspect. So there is a deadline for each.

A hedge does not cancel what it overtakes, since on uneven links the first attempt is often just
slow. Each attempt also has a hard limit, outside the hedge budget, so that a client whose budget is
spent still moves on.

The first version had only a cap of 32 attempts. On loopback, where patience is under 0.1 s, a frozen
host drew them all and was called offline after 3 s, before it could have recovered from a frozen
guard. Hedges past the fourteenth now come one a second, and the cap is 48.

## When "gone" means offline

All of a host's introduction circuits share a guard, so when that guard dies every point truthfully
says "gone" of a healthy service. Reporting offline at once would fail those visits. The client keeps
looking up and retrying for 10 s. The price is that a service that really is dead takes 10 s to be
called so, until its descriptor expires; after that it is "not found" in four round trips.

At first it was enough that every point had failed and one had said "gone". That called a healthy
service offline in a freeze on a heavily loaded machine, where the client's own guard was among the
frozen. Now all points must say so and a fresh quorum must agree; the weaker evidence needs 20 s.

Later measurement made those 10 s the worst wait that a user meets: 12 attempts, for every visit to a
stopped service, for up to four hours. But a point knows whether the registration ended lately. When all
say that it was over 30 s ago, and a quorum shows nothing newer, the client now gives up at once: 0.82 s
and 3 attempts. A point that has itself just started does not say so, or a restart of the whole network
would make every service look long dead.

## Busy

A retry keeps its rendezvous circuit, which the service never saw, and so saves three handshakes just
when the network is loaded. It needs a new end-to-end handshake, because the host may already
remember the old one as a replay.

Two wrong guesses, both caught by unit tests:

- Each "busy" at first moved the attempt's deadline on. One lying point could then hold a visit for
  ever by asking for a little more work each time, while two good points went untried. The deadline
  is now set by the first "busy" alone.
- A revoked client with a cached descriptor waited the full 10 s, as for an offline service, though a
  quorum had already shown it a newer descriptor that it could not read. That now ends the visit.

## On real processes

The yardstick, with 40 relays and 50 ms links, on 32 cores shared with builds and other networks.
These are all the runs made before the stricter rule for offline and the longer wait below.

| Scenario | Load average | Seed | p99 (s): new visits, open sessions | Failed of 718 or 719 |
|---|---|---|---|---|
| `crash` | about 70 | 1 | 1.02, 1.27 | 0 |
| `crash` | about 70 | 2 | 1.30, 1.01 | 0 |
| `crash` | about 100 | 3 | 3.06, 2.35 | 0 |
| `freeze` | about 70 | 1 | 2.78, 2.96 | 0 |
| `freeze` | about 70 | 2 | 3.65, 3.07 | 0 |
| `freeze` | about 70 | 3 | 2.99, 2.99 | 1 |
| `freeze` | about 100 | 3 | 5.77, 6.04 | 1 |
| `freeze` | about 100 | 3 | 6.53, 6.22 | 0, and 2 that began just before the freeze |
| `freeze` | about 100 | 3 | 5.70, 4.01 | 0 |

The four runs at the higher load ran together and missed the aims. They were slow before the fault
too (p50 1.02 to 1.04 s against 0.95 s), so a lack of CPU is the likely cause, but that was not shown.
One `freeze` run after the two changes, with seed 3 and a load average over 100, gave 2.39 and 2.31 s
with no failure; one run cannot show that rare failures are gone. Every download finished in every
run. Three failures were traced:

- The false "offline" above.
- A host forgot an idle session 50 s after its half of the circuit broke, while the client's half
  still looked whole. The client confirmed a connection, failed to resume, and had to reset it. Hosts
  now keep an idle session for longer than clients do, circuit or not. Why no relay had torn down
  the client's half in 55 s is not known.
- A client had a greeting for a session that its host never recorded, apparently because the reply
  to the host's join was lost in a relay that had just frozen. Resuming was refused. A host now
  remembers a greeting from before it leaves, and a resume can begin the session.

In `cold`, the 720 measured first visits and returns drew no hedge from any client on even links, and
2 on uneven ones. The warm-up before them, at a higher rate and with links still opening, drew 494
and 174.

## After the rules for overload

Those rules stop hedges behind a guard that is late, and [pools now hold older stems](cpu.md#a-cold-visit). One
`freeze` then gave a p99 of 4.3 s against the baseline's 2.1, which looked like their price. But that p99 is the
fourth slowest visit, and depends on whose guards froze. So we ran six networks of each side by side, with a short
warm-up, and timed the 150 new visits of the 25 s after the freeze. None failed.

| Seeds 1 to 6 | `baseline` | With the rules |
|---|---|---|
| Visits over 1.2 s | 26, 14, 21, 16, 19, 17 | 22, 22, 25, 22, 19, 19 |
| The fourth slowest, s | 2.5, 1.8, 4.7, 2.5, 2.4, 3.8 | 2.8, 2.4, 2.5, 2.8, 2.4, 1.9 |
| The slowest, s | 6.1, 2.2, 6.5, 3.7, 6.1, 8.7 | 5.1, 2.8, 3.0, 5.4, 2.4, 2.9 |

Perhaps a few more visits are slowed, and the tail is no longer.
