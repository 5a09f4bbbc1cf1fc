# A recovery stopped a network that worked with two directories dead

**Found by** a model tester for operators.

**How it showed.** Four of six directories were up, and visits worked until the last signature. Then there was no
ring.

**Cause.** The entry dropped every ring, and a new one needs five directories.

**Fix.** The rings [now outlast a recovery](../dirstore/known-a6-recovery-drops-descriptors.md).

**One that turns time back** still drops the rings, and every node works that out for itself, so it cannot change while 0.4.0 runs. From 0.4.1 the next ring takes up to k−1 directories that are down, if too few are up.
The entry uses only changes that 0.4.0 knows, and authorities draft it once `fixes1` has started. Visits then go on. Acknowledgements wait for five seats, as they did before the recovery.

**Cost.** That fix's.

**Test.** `Outages.ARecoveryEntryLosesNoDescriptor`, which has two seats dead.
These fail without the second fix: `LongRules.ARecoveryThatTurnsTimeBackIsFollowedByARingThoughDirectoriesAreDown` and `test_time_turned_back.py`.
