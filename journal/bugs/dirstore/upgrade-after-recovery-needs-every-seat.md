# After a recovery, an upgraded ring needed every seat

**Found by** a model tester.

**How it showed.** A ring that 0.3.0 drew had a recovery entry, before the upgrade or just after it. With one directory dead, 3 to 19 of 24 acknowledged descriptors gave `no_quorum`, for good.

**Cause.** 0.3.0 acknowledged with three seats once the roster had marked the others behind, and a recovery entry can leave such marks out. So a seat then caught up from all five, unless three had been sure since the recovery.
A disk of 0.3.0 never counted as that, and the upgrade restarts every seat.

**Fix.** A seat reads the epoch in which it was sure from what 0.3.0 stored as it stopped. For a recovery after the upgrade, a stored membership shows which seats were complete when 0.3.0's entries ended. If they are those of the present roster, no mark was left out, and a quorum is enough.

**What failed.** Dropping the rule gives an old fetch: `GivesNothingOldIfTheRecoveryLeftOutMarks` has the case.

**Left.** If the recovery came before the upgrade, and fewer than three live seats stopped 0.3.0 cleanly, no disk tells that case from the unsafe one. All five are then still needed.

**Test.** `RecoveredOldRing.*`.
