# A restart is an absence

**The problem.** In `restart-packets` every node is away for 5 s, and 99% of visits were served only from 125 s after the return. Counts by cause showed two reasons.
Each service started from nothing: a lookup, knocks at its dead run, three points and nine Puts, which is 700 packets where 140 do. And idle clients built 48,000 stems that nobody had asked for.

[The trials](load_trials.patch), to 2cc9557f, kept a service's state in a global map and made no check. On a medium network they served 63% as it was, 80% with kept state, 83% with resting clients, and 97% with both.
At full size 99% were served from 15 s, with no false error or failed fetch, against 113 and 2.

## What each change gains

*Medium* is `restart-packets` with 14 machines, 84 relays, 2,545 services and 9,500 clients, for 130 s. These are seed 1, one run each, and all but the first have [the gate](upkeep-that-yields.md).

| Medium | Served | 99% from, after the return | False errors | Failed fetches |
|---|---|---|---|---|
| 0.4.1 | 65.0% | 85 s | 8 | 0 |
| Resting clients | 87.0% | 55 s | 3 | 0 |
| Saved points, and clients that dial at once | 12.6% | Never | 1,352 | 81 |
| **Both** | 96.7% | 15 s | 0 | 0 |
| Both, with spare points left to the gate and not spread | 97.1% | 15 s | 0 | 0 |

The third row is worse than 0.4.1 because it also lacks that release's trial dial of 1 s, which the rest replaced. So nothing here measures saved points alone, and either kind of rest is needed to avoid a collapse.
The last row is within the noise, so the spread stays.

| `restart-packets`, on seeds that were not tuned on | Seed | 99% from | Served in the slice from 15 s | False errors | Failed fetches |
|---|---|---|---|---|---|
| 0.4.1 | 7001; 7002 | 125; 135 s | 2; 1% | 97; 99 | 2; 2 |
| Now | 7001; 7002; 7003 | 15; 25; 25 s | 99.4; 97; 98% | 0; 0; 0 | 0; 0; 0 |
| Now, with all else of this release | 7004 | 15 s | 99.1% | 0 | 0 |

The last three runs ended at 130 s. Seed 7002 also had no wait for a spare stem.

On real processes, on four cores of a busy machine, a host with 2,000 services was killed and started twice. It called all reachable after 9.8 and 10.4 s with 0.4.1, and after 10.4 and 9.9 s now.
With the gate's first rule of growth that took 19.3 and 19.8 s, so the rate now grows faster while no queue has been seen. So saved points gain nothing in time where the network has room. The first starts took 11.3 s with 0.4.1, and 11.9 and 16.5 s now.

On seed 7001 the p99 is 2.1 to 2.7 s from 45 s until 185 s after the return, where the goal is 2 s. A client that has rested builds no stem before its first visit, and in this scenario most visits are first ones.
One stem for each colour when the rest ends made it worse. On the medium network, with seed 1, the p99 from 25 to 55 s after the return was 4.8 to 5.1 s, against 2.3 to 3.2, and 192 visits were turned away, against 166. From 55 s both were 2.1 to 2.3 s.

The rig's `start`, with 2,000 services, 40 relays and the switch all on four cores, had all reachable after 14.7 s, and 11.5 s after a kill. That is one run of cc519e25, and the rig's hosts save no points.
The host took 9 to 10 s of CPU each time and the relays 18, so those cores allow no less than 7 s, before the switch's share. The 45 s that we had published was of 0.1.0, beside 3,000 relays.

The simulation's hosts used to be given their keys, and such a service stores nothing. They now read them from files, as an operator's does. Its clients share a process and store no guards, so they are told that they have restarted.

## Decisions

**A client that rests says `ready` at once.** To wait for the rest's end would hold up a guide's next step for two minutes, and to dial for the sake of that word would undo the gain. It has guards and a roster under 10 minutes old, which is all that an idle client with no link has.
It asks the kernel for a route to its guards, which sends nothing. The price is that one whose line is dead beyond its router says `ready`, and is healthy until a dial fails. `status` says `resting`.
A rest counts as silence towards asking outsiders. At first it did not, and a visit behind dead guards waited for the other colour's rest.
But the search is armed only once a dial has failed. Armed from the start, it fell due with the rests in a client that had been suspended, and a model tester saw 12 of 12 dial all six guards.

**The check is two Audits, and not a lookup.** A host takes a stem for each seat, so its lookup costs five stems, and half of what publishing does. Two of the seats that held the descriptor cost two, and wait at the gate unless a visitor is held.
That is no quorum. Another host's later descriptor can have missed both, if both were out then and are sure again without having copied it. But a start from nothing has always gone by one hint after 3 s, and a host that was only absent asks one seat.
As after an absence, every seat is then audited. A seat that is not sure counts as half, since just after all relays restart none is, and to start afresh then would bring the whole cost back.

**The instance is taken up only after the check.** Until then the process has a new id that nobody knows, answers no knock, and holds hellos. So starting afresh only drops the points, and a host that finds another in its place stands by as a newcomer does.

**No clone can use the file.** The plan was to start afresh once a clone displaces a point. But a point cannot say why a circuit ended, an original mends spare points at leisure, and both would serve under one id meanwhile. Two that share an id ignore each other's knocks.
So the file names the kernel's boot id, the folder's device and the host id, which has the inode. With the folder's lock, two live processes then never have the same points. The price is that a reboot starts afresh, as a power cut was always allowed to.
A virtual machine that is forked with its memory is still one instance twice, as it was, and now stays so if both copies restart their processes.

**Nothing waits for the disk.** A file that is old is found out by the check, so it needs no write ahead of a Put. One file for each host would be 2.6 MB at 2,000 services, rewritten for each publication. LMDB is not in the library, and keeps old pages.
So each service has a file, and one write at most is ahead of a revocation's.

**Replays.** Storing the memory of hellos would take a write for each visit. Without it, a point can replay each recorded hello once after a restart. The host then builds a circuit to a rendezvous point that knows no such cookie. No stream opens without the visitor's ephemeral key.
Services with early data save nothing, and points at seats stay shut for five minutes, as after any restart.

**Periods.** The file is used only in a period for which it has a descriptor, and the check asks about that period alone, on a stem for each seat. It is written only once `steady` has started, since points and seats can tell a resumed service from one of 0.4.1.

**Tests.** `SavedPoints*.*` in `tests/simulation/saved_points_test.cpp`: a kill at every 50 ms of a publication, old, cut and missing files, a reboot, a clone, another host, changed settings, replayed hellos and rollovers.
