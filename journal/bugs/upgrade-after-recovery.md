# Open: an upgrade soon after a recovery hides acknowledged descriptors

**Found by** a model tester who tried [that fix](revision-falls-when-time-is-set-back.md), whose price it is.

**How it showed.** 0.2.0 recovered and acknowledged revision 2. After the upgrade a fetch gave `no_quorum`, until the host published again.

**Cause.** On a ring that was drawn again a low revision is taken for a replay, but 0.2.0's hosts numbered from 1 there.

**Fix.** None yet. The roster could say which rings 0.2.0 drew, and exempt them. The fix stays, since the old bug gave an old revision and this gives an error.

**Cost.** The changelog says to wait two periods.

**Test.** `Outages.AFetchCanFailAfterAnUpgradeThatFollowsARecovery`, which is expected to fail.
