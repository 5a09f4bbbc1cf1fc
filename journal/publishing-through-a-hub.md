# Publishing through a hub

**The problem.** With its audits, publishing was an eighth of the whole target's packets, and the p99 was worst while it lasted.
A publication ahead of its period now takes 126 packets and 11 handshakes, where it took 237 and 18. **With audits, a period of 10 minutes costs a third of what it did. One of four hours still costs 71%.**

Figures are simulated and of one seed unless said, against 978b29b6.

## Where it went

`cost-publishing` has 198 relays, and 2,668 services that publish within 280 s. A request on a stem of its own costs 26.4 packets, whether it is a Put or an audit. The last two columns leave the audits out at that price.

| One publication | Cells | Packets | With a hub: cells | Packets |
|---|---|---|---|---|
| Stems with their echoes, and the hub's handshake | 62 | 88 | 18 | 28 |
| Puts and answers | 72 | 110 | 62 | 83 |
| Closes | 17 | 29 | 5 | 9 |
| Pings | 7 | 10 | 3 | 5 |
| **In all** | **157** | **237** | **89** | **126** |

Trunks are shared by a host's services, and do not show. Seats send each other nothing unless one restarts or is replaced: under 2,000 packets of 4.6 million with 5% churn an hour.
A lost point repeats the publication, for each period that is due. **Audits were more than all of this:** about twelve in a period, whatever its length, which is 316 packets.

The floor is about 38 cells: 14 to build a circuit to one seat, 4 for the descriptor, 16 to the other seats and back, and 4 for their answers.

## The hub

The host extends one stem to a random seat, asks it to be a `Forward` hop, and sends it the nine Puts as errands. Relays of 0.5.0 can do all of that, so the wire has not changed. It waits for `fixes2`, since it would show a host's release.
Each Put still has its own handshake with its seat, so quorums, leases and tolls are as they were.

| With a share *w* of the middles and *p* of the seats | Nine stems | A hub |
|---|---|---|
| Sightings of one seat beside a vanguard, by a middle | 9*w* | *w* |
| A middle sees two seats of the arc at one moment | About 36*w*² | Never |
| A middle and a seat tie the blinded key to a vanguard | About 9*wp* | *w*(1 − (1 − *p*)⁹), which is less |
| A given vanguard of four sees the moment | 92% | 25%, as a burst of nine cells |

The hub learns the arc, the key and the middle before it, as any seat did. The other seats now see a fellow seat, and no middle.
A hostile hub can time up to nine answers for an accomplice nearer the host, where each seat could time one. It can also drop everything, which costs about 15 s and then nine stems.
So a hub is used only when the period is at least 20 s away. A service's start, and a repair that visitors wait for, keep their nine stems.

**Limits.** A host that pins a third hop has no position left for a hub. A hub dials itself for its own Put, as a middle always did when it was the seat. One that cannot reach its own address costs a stem more.

## Audits

The gap was a sixteenth of a period. Disks fail and rivals appear by the clock, so a network with periods of 10 minutes audited 24 times as often as a usual one. The gap is now the usual 15 minutes, or a quarter of a shorter period.
**That changes nothing for periods of four hours.** Those gain only the audit or two after the period's end, which could repair no more than its last minutes. A host that has had an outage still audits that period.

## What each change gains

| | Before | After |
|---|---|---|
| `cost-publishing`: all packets | 1,683,000 | 1,009,000. By the counts, 297,000 are the hub's and 373,000 the audits' |
| Its audits | 17,400 | 3,300 |
| Its CPU in relays; in hosts, s | 37.4; 16.8 | 21.4; 8.8 |
| A hundredth of the target, with its mix and a period of 600 s: all packets | 4,620,000 | 3,569,000 |
| `cost-upkeep`, whose period is four hours: hosts' stems, requests, closes and pings | 531,000 | 389,000 |
| A service's period, by arithmetic: 600 s; four hours | 553; 553 | 184; 395 |
| Real processes, with 96 relays and 1,200 services that publish in 90 s: packets | 499,000 | 276,000 |
| Their CPU in relays; in hosts, s | 32.4; 13.6 | 21.1; 7.6 |
| Their handshakes | 32,200 | 15,800 |

The real runs are one pair, on two cores of a very busy machine. A third, whose hosts never started, sent 84,000 packets.

**A cut is served no better.** [Medium](upkeep-that-yields.md#the-gate) `cut-relay-cpu` served 98.3, 99.4, 98.6, 97.0 and 98.0% on seeds 1 to 5, against 99.7, 98.9, 98.3, 96.5 and 98.3%.
Audits already yielded there, and a publication whose hubs fail goes on nine stems, which do not. Just after the cut, hosts made as many handshakes as before.

## Two smaller cuts

- **A middle's empty answers share a cell.** It held them only until the first leader was due, so the reserves' answers took a second cell. Among 24 relays a dead lookup's errands now take 15.3 cells, and took 17.0.
- **A host's look at its services** for the log built each one's health as JSON, every 5 s. It now describes only those in trouble: 5.5 ms for 667 services, where it took 15.7. Looking once a minute would save more, but troubles are promised in the log within 10 s.

## Not taken

| Option | Gain | Why not |
|---|---|---|
| [One middle for all seats](fewer-messages.md) | About 35 packets more | A host is promised to show a stem only one directory. That middle would narrow a service to one arc, and not nine, though a ninth as often |
| The errand rides in the stem's handshake | 6 of an audit's 14 cells | Whoever later stole the middle's daily key could read which seat was asked, and circuits would no longer grow one hop at a time |
| The descriptor crosses the circuit once, and the hub attaches it to each request | 24 cells of 89, or about 1% of the whole target's packets | It needs a new kind of errand, in which a hop adds to what it passes on. Not built |
| The middle closes after its last answer | 3 of an audit's 26 packets | A new extension for under 1% of an idle network. Not built |
| The hub's circuit stays open for audits | 11 of 26 | A seat could link periods by when circuits break |
| Half as many audits in four hours | A period would cost 260 | An audit is how an owner learns that a thief or a lost sibling has published |
| Cells of nine stems leave together | A few acknowledgements | A cell nearly fills a segment, so few share one. Not built |
