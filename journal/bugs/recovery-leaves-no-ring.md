# A recovery stopped a network that worked with two directories dead

**Found by** a model tester for operators.

**How it showed.** Four of six directories were up, and visits worked until the last signature. Then there was no
ring.

**Cause.** The entry dropped every ring, and a new one needs five directories.

**Fix.** The rings [now outlast a recovery](known-a6-recovery-drops-descriptors.md).

**What is left.** One that turns time back still needs five directories afterwards.

**Cost.** That fix's.

**Test.** `Outages.ARecoveryEntryLosesNoDescriptor`, which has two seats dead.
Expected to fail: `LongRules.ARecoveryThatTurnsTimeBackCanLeaveNoRing`.
