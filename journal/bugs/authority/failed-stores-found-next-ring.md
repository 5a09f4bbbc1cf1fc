# The next ring seated directories whose stores had failed

**Found by** a model tester.

**How it showed.** The stores of three of ten directories were damaged, one at a time, and each was replaced before the next. The next ring seated all three, and 5 to 28 services of 40 were not acknowledged in that period.

**Cause.** A draw took every directory that was up. One with a damaged store is never sure, and a newcomer needs five sure seats to copy, so an arc with three of them could not be repaired.

**Fix.** There is one fact, `SeatRepair::cannot_store`: what a directory's last beat says. A repair waits until it has held for the removal delay, since it moves data. A draw goes by it at once, since nothing is lost by leaving a directory out, and an authority that has just restarted knows no more.
Each report names those directories, and the entry [leaves out](../../../docs/protocol/authority.md#from-reports-to-an-entry) those that a quorum name. It marks them down for the one change that opens the draw, so followers of any release apply it. Top-ups go by the same members.

**Liars.** A relay speaks only for itself, and an authority needs a quorum. Whatever they say, a draw keeps half of the directories, and enough for seven seats. A narrower ring would not help, since it needs five seats that store too.

| Considered, and not built | Why not |
|---|---|
| Remove them just after the draw, which needs no new rule | A newcomer must copy five seats, and only four can be read |
| Wish them down beside the wish for the ring, which needs none either | They would stay down until a later entry, and every service with a point there would publish again, in each period |
| An attribute in the roster | An entry that 0.5.0 cannot work out at each change of a disk, and not one in a period |

**Cost.** Four bytes in the entry for each, and two in each report. It waits for `fixes2`, and stops while an authority runs 0.5.0. A directory that recovers has no seat until the next ring, or a top-up.

**Left.** Three stores that fail after the draw and within a minute of each other, as before.

**Tests.** `Rules.TheNextRingSeatsNoneOfThreeWhoseStoresFailedOneByOne`, `Rules.ADrawLeavesOut*` and `Rules.FewerThanAQuorumKeepNoDirectoryOutOfADraw`.
