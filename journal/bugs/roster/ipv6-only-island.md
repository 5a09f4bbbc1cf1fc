# A guard and a vanguard with only IPv6 kept a node offline

**Found by** the model tester for operators.

**How it showed.** Two of 16 relays had only IPv6, and the rest only IPv4. In four runs 1 to 6 of 16 hosts built no circuit of one colour, and every relay said that it was healthy.

**Cause.** A node leaves its guard only if no vanguard answers behind it. One does, and that one reaches no middle. A stall beyond a vanguard must not count, since the far side can cause it.

**The first fix,** in 0.3.0. A relay with only IPv6 gets no role while most that hold one have no IPv6, and its `status` says so. That is judged only when it first
gets a role, or its own subnets or family change. In the same trial both relays lost their roles as they moved, and all 16 hosts were healthy.

**Ruled out.** Judging at every entry would let other relays move a guard, by changing their own addresses. Treating both IP versions alike would let a crowd of strangers with IPv6 keep every other relay out of a founding.

**What that left.** Such a relay keeps a role that it had under 0.2.0, or before most others lacked IPv6, and gets one that too few others can fill. The roster says what a relay advertises, and
not what it can dial, so that network may be working. Relays with only IPv4 among a majority with only IPv6 are not judged, nor is a test network with shared subnets. One with no role can still be a middle, and circuits through it then fail.

**Fix.** All of that is deleted. A network has one IP version that every relay must have, and its file fixes which: IPv4, unless no founder had it. A relay without it refuses to start.
The authorities list none, and mark down one that was listed. Its users then replace it on the roster's word, as they would any other. That address comes first in a description, since the second may go unlisted.

The present authorities would be the wrong judge: a lone one that gained an IPv4 address would put out every relay of a network that has only IPv6.

**Cost.** A volunteer with only IPv6 cannot run a relay in a network with IPv4, even if all the others could dial it. Clients and hosts still can have only IPv6.

**Test.** `PublicRules.ARelayNeedsTheNetworksCommonIpVersion`, `test_node_health.py::test_a_relay_needs_the_ip_version_that_all_have`. The test of paths that showed the island had a roster which can no longer be signed, and is deleted.
