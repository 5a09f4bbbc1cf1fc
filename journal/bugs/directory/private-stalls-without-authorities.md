# With the authorities down, one dead host stopped a private service on its other hosts (open if its arc is lost)

**Found by** a model tester. It was a regression from [an earlier fix](../acl/revoked-client-returns.md), and was never released.

**How it showed.** The authorities were down into a period with no announced ring, and a private service's standby was killed. The first host then confirmed every connection and passed no byte.

**Cause.** With a sibling silent, only a lookup with a quorum renews the lease. No seat of a derived ring is sure, so no lookup had one.

**Fix.** Where no seat can be sure, a lookup that is made for the lease counts as many unsure ones. That covers a fork too, by reading. One old seat still renews nothing.
A seat that has the announced ring does not count on the derived one, so a host whose roster is merely old still learns what was acknowledged.

**Rejected.** Letting any hint renew the lease on such a ring, as 0.4.0 did. One seat could then hide a revocation, and a lookup that waits for a dead seat can outlast the lease.

**Cost.** None to the promises: nothing is acknowledged on those rings, and `revoke` still fails until every host has confirmed.

**Open.** Streams still wait where an announced ring's arc has no quorum, and a sibling is silent or a successor has not been met. With five of eight directories dead, a replacement that failed stalled a lone host for 24 s. Two cures were weighed and not built, since each can serve a revoked client:

- Three sure seats of seven meet every write quorum, but one liar among them could then hide a revocation. With fewer than three, no answer shows anything.
- A lender could count its lease from when it last saw its own control socket in place. But a successor on trial can already drop it from the descriptor, and confirm another host's revocation.

**Test.** `test_a_private_service_outlasts_its_standby_with_every_authority_dead` and `Lookup.UnsureSeatsCanMakeAQuorumOnlyWhileNoRingIsAnnounced`. Expected to fail: `test_a_private_host_serves_during_a_replacement_though_its_arc_has_no_quorum`.

**In 0.5.0** the second cure is built, with its hole closed: a successor confirms nothing while it may still fail, and [tells the lender its clients](../../only-revoke-travels.md#a-replaced-process) afterwards. The test above passes.
With a silent sibling the host still stalls, and there is no new idea for that: `test_a_private_host_outlasts_its_standby_though_its_arc_has_no_quorum`. Once a lookup for its lease has failed, it says so, is not `reachable`, and goes on looking. Before a visitor has asked for a lease it does not know.
