# A host that could not publish kept its standby idle

**Found** while [membership](../../instances.md) was built.

**Cause.** A standby asked only whether the serving host answered its knocks. New visitors could then find neither.

**Fix.** The serving host says that it is stuck, and the standby publishes both entries for it.

**Considered.** Calling that host unwell would make two hosts swap for as long as their arc is down, and would let whoever fills an arc move a service to another backend.

**Cost.** A private descriptor then opens for the standby's list of clients, as it would after a take-over.

**Test.** `SeveralHosts.AStandbyPublishesForAHostThatCannot`, and `MembershipTest.AnotherPublishesForAHostThatCannotAndNothingMoves`.
