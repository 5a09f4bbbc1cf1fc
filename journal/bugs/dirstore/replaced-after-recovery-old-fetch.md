# A fetch was old with one old disk, if seats were replaced around a recovery

**Found by** a model tester who tried the fixes.

**How it showed.** Two seats were behind in an authority's backup. They caught up, took a revision with a third, and were switched off. The authority and
the third were restored, and a recovery entry followed. A minute later the two were replaced, all five seats became sure, and fetches gave the revision before.

**Cause.** With no k current disks, a seat reads all n and their successors. The [proof](recovery-stuck-with-five-seats-up.md) took the n for those that sat where the branches
parted. But a seat that is behind is replaced without any sure seat's word: after the recovery entry, or before it by the restored authority.
The newcomer's empty disk then counted in place of a holder's. Its arrival also overwrote each disk's record of the seat's successor.

**Fix.** All n count only if each is proven or complete, and a disk keeps one record for each seat and epoch.

Each seat then has its holder from where the branches parted, or one that was complete later. One that joined in a later epoch first caught up with every branch of the earlier ones,
so it has all that its predecessors had, unless it is among the fewer than k that have lost data. Only then is an earlier epoch's record of that seat ignored.
For the other seats the old proof holds. As before, a seat that caught up on another branch of a fork is taken at its word.

**Wrong guesses.** Refusing only newcomers of the present epoch misses those that the restored authority seated, and those from before a second recovery.
A newcomer's once sure disk is not enough either: on the lost branch it may have had another seat of the arc.

**What is left.** Nobody need remember whom a newcomer replaced. So an arc with a newcomer, no sure seat and under k current disks stays stopped until its ring ends,
even if that relay returns. Visits go on.

**Cost.** That outage.

**Test.** `LateReplacements.*`, of which `CanStopAnArc*` is expected to fail, `Outages.AReplacementBetweenTwoRecoveries*`, `Outages.ANewcomerThatHasCaughtUp*`.
`*Recoveries.NorWhenSeatsAreReplaced*` found the fault in 21 of 300 seeds with old disks.

**In 0.4.0.** The outage that was left is cured by [quorums that share k seats](../../wider-quorums.md): any five disks will do, whoever lost power or is a newcomer
(`RecoveryEntry.*`). An arc still waits while three of the seats that it had in lost entries are dead.
