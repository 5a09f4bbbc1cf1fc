# An arc could stay stopped after a storm

**Found by** 486,000 simulated schedules on seven and nine seats, from seed 20,000,000 on, at accc7f5a. None gave an old revision.

| Seed | Seats | What failed after the faults had ended | Cause |
|---|---|---|---|
| 20,304,737 | 7 | An owed fetch | A relay that had moved |
| 20,347,960 | 9 | An owed fetch | The same |
| 20,450,625 | 9 | A fetch fell back on the last period | The same |
| 20,445,102 | 7 | A publish, with one sure seat of the five needed | An incarnation that no disk had |

The checker was right each time, and has not changed.

## A relay that had moved

**Cause.** A seat is [read back to a holder that has caught up](../../reading-seats.md), and no relay is that witness for two seats. A relay that had been sure in its second seat always ended the reading there.
Its first seat, whose newcomer had not caught up, then had no witness, though every disk that was needed answered.

**Fix.** If the seats fall short, the relay is tried as the witness of its earlier seat, and the later one is read on to its predecessor. That is safe because it is what would happen
if the relay's disk named a lower `sure at`, as a liar's always could. The other way round stays forbidden. With this change alone, the three seeds passed.

**Test.** `SeatReading.ARelayThatMoved*`, which fails without it, and `SeatReading.ButNotForTheNew*`.

## An incarnation that no disk had

**Cause.** A relay restarted on a full disk, a ring was drawn that named the new process, and the relay restarted again before it could write. Its disk then looked emptied. Four others had been, so two intact seats were left of the three needed.

**Fix.** A relay that restarts calls the authorities once its first commit has ended, or after 0.5 s. While commits fail, it gives them the last incarnation that its disk has.
It then catches up with a new ring, as does any founder that has restarted.

**Weighed.** Incarnations that share a part with their disk's earlier ones would need no write. But any old backup would then pass for intact, where today one from before the ring's process looks emptied.

**Cost.** A restart on a full disk does not show in the roster, so neighbours find a machine that was reset only by their own probes.
A first commit that takes over 0.5 s and never ends still leaves a name that no disk has. Such a seat counts as emptied until it has caught up.

**Test.** `FullDisks.ThoseThatWereFull*` and `FullDisks.AProcessIsListed*`, which fail without it. The wait shifts every schedule, so the four seeds now tell other stories.
