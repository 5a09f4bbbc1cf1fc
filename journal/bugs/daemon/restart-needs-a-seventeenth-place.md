# With sixteen instances, a restart could fail

**Found by** a model tester, by reading.

**How it showed.** Of sixteen shared hosts, the one with the lowest id failed its second restart: "a descriptor lists no more".

**Cause.** The new process waited for a place that only the old one's leaving would free.

**Fix.** An instance that lacks nothing but that place has caught up.
The old process is then the one left out, and by reading, a visitor whose path broke took it for dead and reset its streams. A full descriptor no longer counts as such evidence.

**No bug.** `revoke` goes by every host that was ever met, and not by the descriptor's sixteen. Loops serve no private service.

**Test.** `SixteenHosts.ASeventeenthInstanceIsSettledThoughOneIsLeftOut` and `MembershipTest.ADrainingRunThatAFullDescriptorLeavesOutIsNotTakenForDead`.
