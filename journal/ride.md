# The hello rides in the lookup

A cold visit waited 18.5 link round trips, within 1% of the floor for its exchange: 4 to look up, 4 to introduce, 3.5 to meet
and 7 to use. Only a shorter exchange could move it. [The protocol](../docs/protocol/ride.md) says what was built.

## The count

The design's 14.5 was made on paper. The hello crosses 4 links to the seat and 4 to the host, the greeting 4 and 3, and the request and
answer 7 each: 29 crossings. Two things had to fit that the paper left out. The rendezvous circuit now forks as the hello leaves, and not
during a lookup before it: it reaches its point after 1.5 round trips, and the join after 6. Early data leaves with the seat's reply, at 4,
and is there at 5.5. The simulation gave 0.728 s at 50 ms on the first run, against 0.928 s: 14.5 round trips and 3 ms.

## Both ways, in the simulation

64 relays, 16 hosts, 400 services and 1,600 clients, with 50 ms links; 20 visits a second for 60 s, nearly all cold; seeds 1 to 3.
`hellos = "separate"` is the old way. No visit failed in any row. These rows are of the first versions, without the last change [below](#each-change-by-itself).

| | Separate | In the lookup |
|---|---|---|
| Calm: p50; p99, s. The p99 is the large pages' | 0.928; 1.28, 1.23, 1.28 | **0.728; 1.08, 1.03, 1.08** |
| 1 kB pages: messages for a visit, less an idle network's | 141, 144, 144 | **125, 126, 126** |
| Hop handshakes for it | 10.2, 10.4, 10.3 | **8.2, 8.2, 8.2** |
| CPU charged to relays, hosts and clients for it, ms | 6.9, 7.1, 7.0 | **6.1, 6.2, 6.1** |
| A dead lookup: wait, s; messages | 0.252; 56, 56, 56 | 0.252; **53, 53, 53** |
| Relays lose 1% of their packets: p50; p99 | 0.98; 1.59, 1.55, 1.53 | **0.78; 1.42, 1.39, 1.39** |
| A tenth of the relays killed: p95; p99 | 0.95, 0.98, 0.98; 1.28, 1.28, 1.28 | 0.93, 0.98, 0.93; **1.08, 1.16, 1.08** |
| All messages in that minute, thousands | **314, 356, 361** | 316, 399, 379 |
| A tenth frozen: p95; p99 | 1.51, 1.48, 1.44; 3.31, 2.67, **2.72** | **1.13, 1.29, 1.33**; **2.68, 2.38**, 2.88 |
| All messages in that minute, thousands | 340, 376, 375 | 328, 421, 392 |
| Periods of 4 minutes, and relays replaced twice an hour, 5 visits a second: p50; p99 | 0.928; 1.93, 1.70, 2.03 | 0.728; 1.71, 1.74, 1.87 |
| All messages in those 4 minutes, thousands | **597, 709, 716** | 616, 825, 766 |
| Hosts' messages for a service and period, with no visits | **726** | 779 |
| Every host restarted, and the next 7 minutes at 3 visits a second: p50; p95 | 0.928; 0.929 | 0.928; 0.929 |
| All messages in that time, thousands | **555, 547, 541** | 597, 586, 582 |
| 5,000 introductions a second at the listed points: honest p50; p99 | 0.93; 1.32, 1.13, 1.28 | **0.73; 0.87, 0.79, 0.83** |
| 800 first visits a second to one service, relays at 0.3 of their speed: p50; p99 | 0.93; 0.97, 0.96, 0.96 | **0.73**; 0.96, 0.96, 0.95 |
| Fetches of that service meanwhile: p99 | 0.24, 0.20, 0.20 | 0.21, 0.21, 0.21 |
| All messages in those 20 s, thousands | **1,798, 1,788, 1,802** | 1,859, 1,851, 1,865 |

The row for a period has periods of 10 minutes, so its totals hold ten minutes' heartbeats. Its difference, 53 messages, is what two points
cost in any period, and three visits repay it. So a service with under three first visits in four hours costs the network more than before.

**What it costs.** A host has five circuits to mend for each service and not three, so a minute in which a tenth of the relays fail has up to 12% more
messages. A ride that its seat declines wastes a stem and a rendezvous circuit, though no time. And a seat that knows the address
[reads the rendezvous and the port](../docs/threat-model.md#what-a-seat-learns). We took those for a fifth of the wait and an eighth of the work of the commonest
thing that the network does. The old way stays, as `--separate-hello`, and is what every failure falls back on.

**One case is slower.** A seat that shows the descriptor, says that the hello has gone on, and drops it, costs the patience for four round trips: 18.5
becomes about 25.5. So does a host's circuit that has just frozen. A seat could not cost that before. But a listed point could, and a ride takes the place of the
try at one, so the same relay now does less harm to a visit (25.5, against about 33 as a point). The only cure is to send a second hello at once, on every
visit, which gives back all the messages.

### Each change by itself

The same network with 1 kB pages, less an idle one, after the savings on links that came meanwhile:

| For a cold visit | Wait, s | Messages | Segments with data |
|---|---|---|---|
| Separate | 0.928 | 132, 135, 134 | 132, 134, 133 |
| The hello in the lookup: no second stem, and no introduction to build or close | 0.728 | 115, 116, 117 | 115, 116, 116 |
| And the seat holds `IntroAccepted` for 1 s, by when the visitor has left | 0.728 | 111, 112, 113 | 111, 112, 112 |

On real processes, in `quiet`, the two steps together took 140, 136 and 135 segments to 118, 114 and 115. The goal was 105.
[Performance](earlier-figures.md#the-hello-in-the-lookup) has the times. `freeze` on real processes has a worse p99 than 0.1.0 had, and we did not run it with
`--separate-hello`, so only the simulation says that the ride is not the cause.

## How it travels

| Option | |
|---|---|
| A second circuit for the hello, beside the lookup | It must come from the stock, since a fork takes three round trips. Saves no message. Not built |
| Extend the lookup's stem to the seat for good, and ask other seats on another stem | The first plan. A dead lookup, a third of the target's traffic, would take two stems and 8 round trips, and a frozen seat a whole patience. Not built |
| An errand, with one reply | No outcome and no refusal could follow, so the one reply for each introduction would go. Not built |
| **An errand that stays if its reply is long** | Chosen. The middle already told a descriptor by its length, to spare the errands in reserve. A dead, frozen or empty seat then costs exactly what it did |

## What a seat could do with a hello that it can read and forge

Each of these had to be closed. `tests/planted/ride.toml` takes out eight of the checks, one at a time.

- **Steal a session.** Hellos with one claim get one greeting, ticket included. A seat could read the claim and send its own hello with it. The claim is
  now derived from the agreement with the host's key and from the whole hello, and is not on the wire.
- **Stop the host.** NK's first agreement had been the check for a key of small order, and `accept` aborts if one fails. NX has no agreement in its first
  message. The host does `es` as it reads, and keeps it for the reply.
- **Decide an error,** by forging a refusal. We could have sealed refusals under `es`. It is simpler that nothing a ride brings counts: the listed points
  give every typed error as before, at most 3.5 round trips later.
- **Have early data delivered twice,** by giving the hello to two processes with the period's key. A second reading found this, and the keeper stops it.
  The same reading found that one margin for both edges of the replay window gave away the host's time, as their mean; and that a question which crossed
  the seat's reply would reach the seat without the middle's layer.
- **Replay.** A listed key is replaced when its memory fills, and dies with its process. This key is the period's. A popular service would fill the
  memory in minutes, so a hello names its minute. The first version then let a restarted host accept a hello again, as harmless. That broke a promise, so
  a host that finds a predecessor now waits out those hellos, and its visits take the old 18.5 round trips for five or six minutes.
- **Keep visitors at a host that has been replaced.** The seat passes nothing to a registration that is behind the descriptor it holds.

The host's key is the link key of the period's signing key, so the descriptor's certificate is its proof, and the greeting needs no signature. A certificate in the
greeting would have cost 96 more bytes and a verification, to cover a seat that passes on a hello and withholds the descriptor.

No published vector that we have covers NX, so its classical form is checked against dissononce. The hybrid tokens are those of NK and IK.

## Floods

A seat keeps no queue and checks no puzzle: it passes a hello on at once or declines, and answers the lookup either way. A host raises a point's credit only
when introductions wait there, so a seat seldom has over 32 unanswered, and takes about 200 a second. Past that, rides are
wasted: at 800 a second there were 3% more messages than the old way. A flood of hellos so costs a seat what a flood of fetches does, and one more cell for each.

## Left undone

- A listed point still sends `IntroAccepted` at once. The host's own answer, four messages more, could wait for company too.
- Three listed points may be more than a service needs, now that it has five in all.
- A seat's credit could grow when it declines, which a very popular service would gain by.
- When a seat is late and a reserve's descriptor comes first, the host may be met twice, and holds room for the loser for 10 s.
