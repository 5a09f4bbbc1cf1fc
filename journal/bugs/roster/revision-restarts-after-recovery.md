# A host that was off during a recovery was acknowledged at revision 1 again

**Found by** a model tester for operators.

**How it showed.** Revision 6 was acknowledged before a recovery entry and revision 1 after it, in one period.
Returning visitors got `offline`.

**Cause.** A host learns its revision from its seats, and the new ring's seats had nothing.

**Fix.** The rings [now outlast a recovery](../dirstore/known-a6-recovery-drops-descriptors.md), so the old seats outbid the
host.

**Cost.** That fix's.

**Test.** `Outages.ARecoveryEntryLosesNoDescriptor`, which also demands a higher revision afterwards.
