# After a recovery entry, one unreadable seat stopped its arc

**Found by** a model tester of the core.

**How it showed.** A bit flipped in one store, and the relay stayed up. After a recovery entry no seat became sure,
and fetches gave `no_quorum`.

**Cause.** The first fix of [known-a6](../dirstore/known-a6-recovery-drops-descriptors.md) demanded a copy of every complete seat
that was not marked down.

**Fix.** Safety now rests on what k disks know, so the other seats get four tries and no more.

**Cost.** None.

**Test.** `Outages.ASeatThatCannotBeReadDoesNotHoldUpARecovery`.
