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
Any curve that charges earlier does that to somebody. Solving on the host's worker threads would move the limit by their number, and is not tried.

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
