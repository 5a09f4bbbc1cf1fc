# Trunks and forks

**Chosen:** a pinned hop agrees once, and each circuit [derives its keys](../docs/protocol/trunks.md) from a
ratchet. A client stocks only stems, and forks a visit's other circuits while its lookup travels.

## The problem

A cold visit made 17 hop handshakes. Eight were with guards and vanguards that the origin had just agreed with, and
each of those cost crossings too: building a stem took 12, where its one fresh hop needs 6. With
[hybrid keys](hybrid-keys.md), each of a visit's four vanguard handshakes also took two cells each way.

### Not datagrams

On real machines a crossing costs more than both ends of a handshake, so the design study first tried a cheaper
crossing. It passed 1 KiB cells three hops out and back among 580 processes, on 29 virtual machines 50 ms apart.
The datagram side repeated nothing and had no congestion control, so a real one would cost more.

| For each cell, three runs | TCP | UDP |
|---|---|---|
| The machine's CPU, µs | 287, 282, 289 | 251, 248, 250 |
| The part charged to the processes | 36 | 52 |
| IP packets, a tunnel's included | 6.4 | 4.8 |

An eighth of the CPU does not pay for a transport of our own. So we stay on TCP, and send less.

## What it gained

| A cold visit every 20 s, MTU 1,500 | Before | With forks |
|---|---|---|
| Hop handshakes, real processes, two runs | 17.0, 16.2 | 10.5, 10.0 |
| Segments with data, less an idle network's | 226, 221 | 208, 203 |
| Cells for stems and rendezvous circuits, simulated, the host's probes included | 93 | 67 |
| CPU of all nodes, simulated, upkeep included | 21.5 ms | 19.0 ms |
| First byte, simulated: p50; p99 | 0.928; 0.929 s | 0.928; 0.979 s |

Real runs are `scripts/rig run quiet` for 120 s, at a load of 80 to 250. They include hosts' upkeep and
the hedges that the load caused. The count on paper was 20 crossings fewer, and we got 18 segments.

Simulated, with three seeds for the faults and one for the rest:

| | Before | With forks |
|---|---|---|
| A tenth of the relays killed: p99, s | 1.59, 1.53, 1.51 | 1.33, 1.23, 1.28 |
| Frozen | 3.03, 3.24, 2.96 | 2.85, 2.69, 2.87 |
| Of a flood at a slow host: served | 2,897 | 5,109 |
| At a host with 5 Mbit/s | 1,543 | 2,911 |
| Slow relays, at 90, 110, 130 and 150 visits a second: success | 100, 88, 69, **43%** | 100, 100, 80, **37%** |
| Relays of 400 packets a second, at 70 | **17%** | **14%** |
| A dead lookup: segments; handshakes, upkeep included | **88; 6.1** | **110; 7.7** |

The bold figures are losses. A network collapses later, but once it has, it serves a little less. And a dead lookup
pays for two circuits that it never uses. Two hours with trunks expiring served all of 2,297 visits.

## What a client keeps ready

The vanguard's secret may serve only one visit, so a visit's three circuits must come from one trunk. We weighed
these, and built only the last.

| Option | |
|---|---|
| Each stem and rendezvous circuit on its own trunk, from pools as before | 12 handshakes, three of them hybrid |
| A stock of whole sets: a trunk and its three circuits | 10. But a set is lost with any of four relays, a return visit wastes a third of one, and an idle client renews them all |
| Fork each when it is needed | Nothing is wasted, but the introduction waits three round trips for its stem |
| **A stem in stock, and two forks as the lookup leaves** | 10, with no wait: a fork takes three round trips, and the lookup four. One pool goes |

We expected circuits built so late to hurt when relays have just died, and they helped, probably because each
has been tried moments before it is used. The price is the calm p99, most likely when a fork needs a new link. If the hello comes to
ride in the lookup, the second stem and its share of a dead lookup go.

## Keeping steps in order

A step that arrives after a higher one is a repeat, and ends the trunk. Reading the link's code showed three ways in which
an honest node would have caused that. Each now has a test, and the last two a planted fault.

- A fork with a hybrid handshake takes two cells, and a later fork of one cell is whole before it. So a relay takes
  the step from the first cell.
- A guard queues one link's forks in up to three lanes. So a fork gives its turn to the oldest from its link.
  Admitting all earlier ones at once would have let a link's excess jump the queue.
- A closed channel's last cells leave before all others. So a fork that is given up is dropped, and not sent.

Keeping skipped steps for a while, as messengers do, would avoid all three, but leaves keys about that should be gone.

A trunk still ends if a guard refuses over 256 of its forks in a row. The origin then builds another. A fork that skips
256 costs a relay as many hashes before it is queued, which we reckon at about one handshake.

## What first hops used to tell

Lag, strain and a host's capacity were all learned from how long first and second hops took, and forks have no such
replies. A fork's own time depends on its middle, which is too noisy for the host's margin of 60 ms on uneven links. So
trunks answer echoes. Queueing an echo like a fork would have let a client fill the queue for nothing, so the hop reports its queue instead.

We tried three ways to win back the deep overload, with slow relays at 150 a second, and with few packets. None is clearly better, so none was kept.

| | Success |
|---|---|
| As built, one echo in eight | 37%; 14% |
| An echo with every fork | 29%; 17% |
| A guard serves a client's forks before new trunks | 30%; 15% |
| No forks ahead of need behind a strained guard | 36%; 17% |

## Smaller choices

- **Forks are padded.** A guard sees a fork's length, where it saw only whole cells. Unpadded, that told a rendezvous
  circuit from a stem, and showed a pinned third hop.
- **A trunk is a channel of its own,** and not the first circuit. Otherwise a middle could end it.
- **Noise NN is gone.** It made later first hops cheaper, and there are none now.
- **A fresh agreement with each pinned hop inside the fork** would add no crossing, and remove the hour in which a stolen
  chain opens later forks. But it means 18 handshakes, and a quarter more work for a host.

## One hop at a time, with a separate key at each

This is the detail behind [protocol/trunks.md](../docs/protocol/trunks.md), as it stood shortly before 0.4.0.

| The rule | With forks |
|---|---|
| A circuit is built one hop at a time | Each hop's secret is agreed through the hops before it, once those stand. A relay learns the next only from a request under its own key |
| A separate key is agreed at each hop | Each hop has a forward-secret agreement with the origin, and each circuit has its own keys at each hop. No hop can work out another's, or one circuit's from another's |
| What differs | A pinned hop agrees once for a trunk, and not once for a circuit. So it knows that the trunk's forks have one origin. And whoever copies a trunk's chain from either end's memory can open that hop's layer of its later forks, for an hour at most, but not of earlier ones |
