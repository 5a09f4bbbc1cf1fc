# In a split, a new service is reachable and not found (open only with no authority)

**Found by** a model tester, in a recorded run under load. 0.4.0 has it too.

**How it showed.** With the relays split in halves, `add` succeeded for 32 services of 32. Of 128 visits, 56 were served, 50 got `no_quorum` and 22 `not_found`. Services from before the split were not affected.

**Cause.** `Publication::findable` takes a seat that does not answer the host for one that answers nobody. Four such seats can be a visitor's quorum.

**What failed.** Counting every seat that lacks the descriptor and is not marked down. A host then never says `reachable` while its seats are dead and no authority marks them, though visits work by hints. `Publisher.LeavesHintsWithSparesWhenEverySeatDies` failed.
A host cannot tell dead seats from distant ones.

**The fix.** A silent seat counts as lacking the descriptor if it has never been seen to hold it, and the host's time is confirmed. The authorities would then soon mark a dead one.
A seat that held it before its silence still does not count, which keeps the test above. So a host in an overload no longer says `reachable` before enough seats have answered, and that is true: a visit could be told `not_found`.

**Left.** A split in which the host hears no authority. Four dead seats look the same to it, and then visits work by hints. Nothing that the host can ask tells the two apart.

**Test.** `Publisher.InASplitANewServiceIsNotFindableUntilItHeals`. Expected to fail: `Publisher.InASplitWithNoAuthorityANewServiceCanPassForFindable`.
