# Junk pays early

**The problem.** Keys are free and nothing is evicted, so whoever fills three of a service's seats keeps it from publishing. [The first toll](directory-costs.md#tolls) made that cost 18 core-hours a period.
And what a seat copied as it caught up paid nothing, so [one peer could fill it](bugs/directory/peer-fills-seat.md).

## The curve

Costs are of the cheapest mix of small and large junk in 256 MiB, at 0.121 ms a try. They are arithmetic, and `toll_test.cpp` repeats it with the real function.

| Curve | To fill a store, core-hours | To push a small descriptor's effort past 13 | An honest service's worst, small; large |
|---|---|---|---|
| 0.4.1's | 18 | Never | 1 s; 8 s |
| The plan: from a sixteenth, one more for each 64th, up to 18 | 1,885 | **2.3** | 32 s; 254 s |
| **Chosen, once `steady` has started:** the same up to 13 | 64 | Never | 1 s; 8 s |
| **Chosen, once it is required:** 13 up to three eighths, then 18, and 19 from three quarters | 2,070 | 18.4 | 63 s; 508 s |

The plan made some services cheaper to keep out than before. A host with 2,000 services on a small network has nearly all of them on the seats that one attack fills. It can just pay 13 for each in the time between a ring's announcement and its start,
and the plan let an attacker pass 13 for an eighth of the old price of a fill. So the toll rests at 13 until the junk has cost 18 core-hours. That leaves less of the store for the top price, which is why there is a 19.

**What is left of that fault.** Large descriptors cost eight times as much. A host with 2,000 of those, on a network of a few dozen directories, falls behind at an effort of 15, which an attacker now reaches for half a core-hour, and reached before for about 4.5.
Any curve that charges earlier does that to somebody. Solving [on threads](#paying-off-the-loop) moves the limit by their number.

A host pays over 16 only if no lower toll would make a quorum. Otherwise two lying seats could set it to minutes of work for each service.

## Three ways round it

| Way | Cure |
|---|---|
| A burst. The toll went by what was on the disk, so 2,048 waiting writes, a sixteenth of the store, all paid the price from before them | Bytes count from when their Put is accepted |
| A hostile peer's junk, copied by a seat that finds no quorum | Copies count towards neither the limit nor the toll |
| Other cheap junk at each of a seat's twelve neighbours, which it merges when it restarts. Each takes a sixteenth for nothing | The same |

The rule for copying is unchanged, so a seat still skips nothing, and counts no peer that it could not copy. The store keeps one number for each period, the bytes by which copies have grown it.
Leaving copies out had been rejected because Puts could then fill the room that catching up needs. They still can, but now at the toll's price. The cost is that a store can reach three times its limit, and not two.

Not chosen: to copy no more than the free sixteenth until a quorum of peers has answered. That stops the hostile peer, and not the merging.

## An honest host

Real processes, once each, on a machine whose load was 50 to 100: 24 relays, and a host that starts 2,000 services, with `steady` started. The times to finish say little, and the CPU more.

| Seats' `--storage` | Fullest seat | Host | Acknowledged | Host's CPU | Most services with `toll` in `status` |
|---|---|---|---|---|---|
| The default | 0.6% | 0.5.0 | All, in 11 s | 17 s | None |
| 12 MiB | 12.9% | 0.5.0 | 1,976 when we stopped it at 425 s | 265 s | 542, at an effort of 10 |
| 12 MiB | 13.0% | 0.4.1 | All, at 422 s | 280 s | It has no such key |

Efforts of 18 and up were not solved on real processes.

## Paying off the loop

0.5.0 solved tolls on the host's loop, [which they took whole](bugs/directory/tolls-take-the-loop.md), and [paid too much](bugs/directory/host-overpays-tolls.md). The table above showed it, and we put that down to the machine.

Only the chosen design was built. The others were weighed on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Where | Threads of its own, which get 30 ms slices from a queue on the loop | Shorter slices on the loop: it could never use a second core. Whole puzzles in the threads' queue: nothing could overtake one of eight minutes, or cancel it |
| Priority | The usual | The lowest, as for a visit's puzzles: beside one busy process that is 1.5% of a core, and the host would not be published |
| Order | One at a time: a quorum's first, the present period first, the cheapest first | By turns: 2,000 tolls of a second would end, on average, twice as late |
| How many queues | One for each colour | One for the host. It would use all threads for one colour's backlog, but a price learned behind one colour's guards would set when the other's see a Put |
| A seat that has named its price | Is asked again with the work, or after 1/16 to 1/8 of a period, or [when a quorum's price falls](#a-price-that-falls) | Never without work: a host would go on with eight minutes' work, or do without that seat, after the price had fallen |

### What a shared queue can reveal

No secret, circuit or solution is shared between services, and each Put has its own stem. What the services of one colour share is the time at which their work is done.

- A seat can time the gap between its Toll and the paid Put. That tells it roughly how many tolls the host owes, so a large host can be told from a small one while directories charge. Seats that compare gaps can group blinded keys by host. The gap of 0.5.0 grew with the number of payers too.
- Seats can raise one service's toll, and watch another's gap. Since the cheapest goes first, and work that no quorum needs goes last, one or two seats cannot delay a needed toll by more than a slice, while their arc is otherwise well and asks 16 at most. Three seats of an arc can, by one toll that is no dearer than the other's, or is of an earlier period.
- The two colours still share the machine's cores.

The threat model already grants that services on one host can be linked. None of this was tried as an attack.

### A price that falls

That wait was [too long for a service without a quorum](bugs/directory/stale-price.md). Again only the chosen cure was built.

| Who asks again | Why not |
|---|---|
| Each descriptor, by its own clock | It shares nothing, but it must ask three seats to be sure of one that has fallen. For 2,000 services that is 200 Puts a second, each on a new stem, for as long as they wait |
| One for each seat, and the rest when that seat's price falls | One seat could lower its price for one key, and list the keys that come straight back: those of the same host |
| The head of the whole queue | It sees one arc, and the price may have fallen at another |
| All, when a seat's incarnation changes | Prices also fall as descriptors expire |
| **Chosen:** one for each arc, every 8 to 16 s, and the rest within 15 s once the price of its *quorum* has fallen | |

A seat so gets at most one unpaid Put in 8 s from a host's colour, for each of its arcs and periods, however many services wait. A host that waits at 100 arcs still sends about 60 a second.

**Linking.** No price, solution or stem passes between services, only the moment to ask, and only within one colour and one arc. One or two seats cannot move a quorum's price while the other seats agree, so they cannot call up the rest.
Three can, and so can one on which the quorum happens to turn. Those are the seats that could already move one service's Put by another's toll, so nobody gains that power. But their signal is sharper than it was: a burst within 15 s, where they had to compare gaps.
They can repeat it about twice a minute. Any seat sees which key asks often, and that others wait quietly, as the gaps already told it of a large host. When an honest price falls, it sees a host's keys return within the same half minute as every other host's. None of this was tried as an attack.

### Measured

Real processes, once each: 24 relays with 8 directories, a host and a client, all on four cores of a Xeon whose load was 30 to 110. `steady` had started.

| Case | 0.5.0, as its testers measured it | Now |
|---|---|---|
| A reload adds 2,000 services, at a toll of 13 | At most 1 acknowledged in 200 s. Visits to the older service took over 10 s, and then got `busy` | 542 in 150 s. All 150 visits served, the slowest in 0.3 s |
| A standby starts beside 3,500 private services | It took over 88 to 1,934 | None in 75 s, while 2,101 tolls were still owed |
| 100 services; one seat asks 13 and the rest 8 | Over a minute | 2 s |
| Copies of each tolled descriptor | About 12 | 7.0 |

For a rollover, the directories were restarted a quarter full, so every descriptor of the next period cost 13. A client visited five random services a second, and kept one stream open.

| | 400 services | 10,000 services |
|---|---|---|
| From the ring's announcement to the rollover | 298 s | 412 s |
| Tolls falling due, a second | 1.5 | 27 |
| Acknowledged by the rollover | All, 29 s before it or sooner | **951** |
| The host's CPU meanwhile; its loop's share of a core | 386 s; 3% | About 1,200 s; 27% |
| Visits served, until 40 and 60 s after the rollover | 1,839 of 1,839 | 2,541 of 2,541 |
| Their median, p99 and slowest | 0.013, 0.047, 0.10 s | 0.032, 1.08, 1.82 s |
| The open stream's longest stall | 0.03 s | 1.2 s |

The larger run had only seven minutes for about three core-hours of work, and [was repeated at full length](#a-whole-rollover). It shows only that a host with 9,000 tolls owed goes on serving.
After the rollover `status` called the unpaid services unreachable, and visits reached them by the last period's descriptors. Those would have expired 206 s after it.

The smaller run has the rate at which 10,000 services fall due in a period of four hours: 1.5 a second, for 112 minutes. It kept up on 1.3 cores. The larger solved 2.3 a second, so by arithmetic it needs 72 of those minutes.
At its end `status` gave 52 to 74 minutes for the 9,000 that were left, where that rate makes it 65.

#### A whole rollover

Real processes, once: the same network, with a period of 3 h 2 min, and a host with 10,000 services and `--threads 4`. All shared three cores of a Xeon, on which simulations and other tests also ran for much of the time.
The directories were a quarter full at the start, and 39 to 62% full at the end, so every toll was 13.

| | |
|---|---|
| From the ring's announcement to the last moment for publishing; to the rollover | 83 min; 91 min |
| Acknowledged for the next period | **All 10,000,** between 577 and 395 s before the rollover. The last fell due 450 s before it |
| Most tolls owed, in samples 3 minutes apart | 185, while other tests had the cores |
| The host's CPU meanwhile; of that, its loop | About 10,500 s; about 700 s |
| For each toll, off the loop; 8,192 tries at 0.121 ms | 0.98 s; 0.99 s |
| Visits served, until 90 s after the rollover | 27,596 of 27,596 |
| Their median, p99 and slowest | 0.020, 1.04, 2.68 s |
| The open stream's longest stall | 2.2 s |

So the host is as quick as its tolls allow, and the time is set by when they fall due. With a period of four hours they fall due over 112 minutes, and 9,800 core-seconds are 1.5 cores, beside 0.14 for the loop.
Two threads, which is the least that a host has, need 82 of those minutes. One core would need 163, and so would miss even the old descriptors' expiry.

ThreadSanitizer reported nothing in a host that paid for 150 services, dropped 50 in a reload and was stopped with 78 owed.

**Left.** A host with `--threads` at 6 or less has three threads for each colour at most, and one colour cannot borrow the other's. Solutions are not stored, so a restart loses those that no seat has yet taken.
Two seats that ask 16 are still paid, last of all, and can so keep the threads busy for 8 s a descriptor. Efforts of 18 and up have still not been solved on real processes.
