# Mostly fixed: a guard and a vanguard with only IPv6 kept a node offline

**Found by** the model tester for operators.

**How it showed.** Two of 16 relays had only IPv6, and the rest only IPv4. In four runs 1 to 6 of 16 hosts built no circuit of one colour, and every relay said that it was healthy.

**Cause.** A node leaves its guard only if no vanguard answers behind it. One does, and that one reaches no middle. A stall beyond a vanguard must not count, since the far side can cause it.

**Fix.** A relay with only IPv6 [gets no role](../../docs/protocol/authority.md#classes) while most that hold one have no IPv6, and its `status` says so. That is judged only when it first
gets a role, or its own subnets or family change. In the same trial both relays lost their roles as they moved, and all 16 hosts were healthy.

**Ruled out.** Judging at every entry would let other relays move a guard, by changing their own addresses. Treating both IP versions alike would let a crowd of strangers with IPv6 keep every other relay out of a founding.

**What is left.** Such a relay keeps a role that it had under 0.2.0, or before most others lacked IPv6, and gets one that too few others can fill. The roster says what a relay advertises, and
not what it can dial, so that network may be working. Relays with only IPv4 among a majority with only IPv6 are not judged, nor is a test network with shared subnets. One with no role can still be a middle, and circuits through it then fail.

**Cost.** A network does not count such relays towards its opening, even if all the others could dial them.

**Test.** `Classes.ARelayWithOnlyIpv6GetsNoRoleWhereMostHaveNone`, `Classes.RelaysThatMoveToIpv6LoseTheirRolesWhileOthersCanStandIn` and `Classes.ANetworkWithOnlyIpv6OpensAndGrows`.
`PathTest.EveryStemCanGoThroughAVanguardThatSharesNoIpVersionWithItsMiddle` shows what is left.
