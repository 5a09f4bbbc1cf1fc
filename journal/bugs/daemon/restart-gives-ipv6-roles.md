# A guard's restart gave roles to relays with only IPv6

**Found by** the model tester for operators, in the fix for [guards with only IPv6](../roster/ipv6-only-island.md).

**How it showed.** Four of six amber guards moved to IPv6 and lost their roles. One of the other two was stopped for 3 s, and all four were guards again, for good.
In two runs 17 and 15 of 24 new hosts built no circuit.

**Cause.** Such a relay may fill a group that has too few. That count took only relays that were up, and was made once for a whole entry.
A guard that changed its subnet opened the same gap, if the waiting relay had the lower id.

**Fix.** A member counts until it has been down for as long as it takes to be dropped: two periods, and at least 10 minutes. The count is kept as relays are placed,
a relay must add a family to it, and those with only IPv6 are placed last. All of that follows from the roster and the entry's time, so authorities decide alike.

**Ruled out.** Counting members for as long as they are listed. A dead directory stays listed while a ring holds it, which can be until another gets the role.

**Cost.** A group whose members have died waits two periods for relays with only IPv6, even if all the others could dial them. A longer outage still gives the lacking places away for good.

**Test.** `Classes.AnOutageGivesNoRoleToARelayWithOnlyIpv6`, `Classes.RelaysWithOnlyIpv6FillOnlyThePlacesThatAreLacking` and `PublicRules.GuardsThatMoveComeBeforeThoseWithOnlyIpv6`.
