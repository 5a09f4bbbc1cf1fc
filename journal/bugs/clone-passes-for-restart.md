# A clone of a whole disk can pass for a restart

**Found** while [membership](../instances.md) was built. It is open.

**Cause.** The clone has the original's host id. If it finds the original silent as it starts, it drops it as its own last run and never knocks again. Both serve until the original notices its absence or makes its routine audit.

**Test.** `MembershipTest.ACloneThatStartsWhileTheOriginalIsCutOffCanServeBesideIt`, which is expected to fail. It drives `Membership` alone, so a cure in its callers must be mirrored in the fixture.
