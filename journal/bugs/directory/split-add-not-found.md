# In a split, a new service is reachable and not found (open)

**Found by** a model tester, in a recorded run under load. 0.4.0 has it too.

**How it showed.** With the relays split in halves, `add` succeeded for 32 services of 32. Of 128 visits, 56 were served, 50 got `no_quorum` and 22 `not_found`. Services from before the split were not affected.

**Cause.** `Publication::findable` takes a seat that does not answer the host for one that answers nobody. Four such seats can be a visitor's quorum.

**What failed.** Counting every seat that lacks the descriptor and is not marked down. A host then never says `reachable` while its seats are dead and no authority marks them, though visits work by hints. `Publisher.LeavesHintsWithSparesWhenEverySeatDies` failed.
A host cannot tell dead seats from distant ones.

**Not tried.** Counting silent seats only while the roster is fresh. That leaves a split in which the host has no authority on its side, and would make hosts unreachable in an overload.

**Test.** Expected to fail: `Publisher.InASplitANewServiceCanPassForFindableAndNotBeFound`.
