# A host that cannot publish keeps its standby idle

**Found** while [membership](../instances.md) was built. It is open.

**Cause.** A standby asks only whether the serving host answers its knocks, and a failure to publish is no part of a host's fitness. Calling that host unwell would make two hosts swap for as long as their arc is down.

**Test.** `MembershipTest.AHostThatCannotPublishCanKeepItsStandbyIdle`, which is expected to fail. It drives `Membership` alone, so a cure in its callers must be mirrored in the fixture.
