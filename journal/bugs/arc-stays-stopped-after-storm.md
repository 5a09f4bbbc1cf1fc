# Open: an arc can stay stopped after a storm

**Found by** 486,000 simulated schedules on seven and nine seats, from seed 20,000,000 on. None gave an old revision.

| Seed | Seats | What failed after the faults had ended |
|---|---|---|
| 20,304,737 | 7 | An owed fetch |
| 20,347,960 | 9 | An owed fetch |
| 20,445,102 | 7 | A publish, with one sure seat of the five needed |
| 20,450,625 | 9 | A fetch fell back on the last period |

**Cause.** Not traced, so the checker may be wrong about what was owed. In all but the third, the seats were catching up with a recovery entry. The seeds were not run on 0.4.0.

**Test.** `Simulation.AnArcCanStayStoppedAfterAStorm`, which is expected to fail.
