# A host whose line stalls briefly can serve a revoked client

**Found** while [membership](../instances.md) was built. It is open.

**Cause.** A stall of under about 6 s is no absence, so the host does not look for revocations before it works through its backlog. `revoke` names that host.

**Test.** `MembershipTest.AHostWhoseLineStallsBrieflyCanServeARevokedClient`, which is expected to fail. It drives `Membership` alone, so a cure in its callers must be mirrored in the fixture.
