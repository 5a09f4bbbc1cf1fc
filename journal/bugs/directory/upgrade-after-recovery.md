# An upgrade soon after a recovery hid acknowledged descriptors

**Found by** a model tester who tried [that fix](revision-falls-when-time-is-set-back.md), whose price it was.

**How it showed.** 0.2.0 recovered and acknowledged revision 2. After the upgrade a fetch gave `no_quorum`, until the host published again.

**Cause.** On a ring that was drawn again a low revision is taken for a replay, but 0.2.0's hosts numbered from 1 there.

**Fix.** The roster records the last height that 0.2.0 signed, and a fetch exempts the rings up to it. Upgraded hosts still number high there.
A ring's base now goes by the epoch in which it was drawn, so a second recovery does not lift it.

**Cost.** Eight bytes in the roster. Until its host publishes again, such a ring is as open to a replay as it was under 0.2.0.

**Test.** `Outages.AnUpgradeThatFollowsARecoveryLosesNoDescriptor`, `Format2.*`.
