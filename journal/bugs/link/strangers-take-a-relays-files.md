# Callers from many addresses shut everybody out of a relay

**Found by** a model, by [reading and arithmetic](known-a31-exhaustion.md).

**How it showed.** About 140 silent connections, each from another address, made a relay with 192 open files hang up on every caller. That includes other relays and the authorities' probes.
An authority could be filled in the same way.

**Cause.** A place went to whoever connected first, before a greeting had shown who that was. None was taken back, lest a guard's users be pushed off, though most nodes are nobody's guard.

**Fix.** A connection is loose until its greeting earns it a place, and the oldest loose ones make room for new callers. Nodes in the roster have room beyond the strangers' part.
At a visible relay or an authority strangers stay loose, since they only fetch the roster, measure, or wait to be listed. A guard still closes no used link that it has answered.
[The protocol](../../../docs/protocol/link.md) has the shares.

**Cost.** A guard's users have 85% of its files, and not 90%. The limit for each site begins as much earlier, so that filling a guard takes as many addresses as before.
To displace a caller before it greets, a flood must open a fortieth of the files in that time, which is 13,000 connections under the package's limit.

**No cure for the rest.** Strangers who greet a guard and open a channel still fill its users' part. An attacker can run an ordinary client at each address, so the guard sees just what that many users would show it.
For the next caller it must then either refuse, or close a link that may be an honest user's. Closing would let the attacker move any user at a moment of its choosing. Refusing moves only those who dial meanwhile.
A ticket for earlier users would link their visits, and the attacker's clients would earn it too.

**Test.** `CrowdTest.*`, and `test_relay_limits.py::test_very_many_addresses_cannot_use_up_a_relays_open_files`, which fails on 0.4.0.
`CrowdTest.StrangersWhoHoldChannelsCanKeepANewUserFromAGuard` is expected to fail.
