# With the authorities down, one dead host stopped a private service on its other hosts

**Found by** a model tester. It was a regression from [an earlier fix](revoked-client-returns.md), and was never released.

**How it showed.** The authorities were down into a period with no announced ring, and a private service's standby was killed. The first host then confirmed every connection and passed no byte.

**Cause.** With a sibling silent, only a lookup with a quorum renews the lease. No seat of a derived ring is sure, so no lookup had one.

**Fix.** Where no seat can be sure, a lookup that is made for the lease counts as many unsure ones. That covers a fork too, by reading. One old seat still renews nothing.
A seat that has the announced ring does not count on the derived one, so a host whose roster is merely old still learns what was acknowledged.

**Rejected.** Letting any hint renew the lease on such a ring, as 0.4.0 did. One seat could then hide a revocation, and a lookup that waits for a dead seat can outlast the lease.

**Cost.** None to the promises: nothing is acknowledged on those rings, and `revoke` still fails until every host has confirmed. Streams still wait if a sibling is silent and an announced ring's arc has no quorum.

**Test.** `test_a_private_service_outlasts_its_standby_with_every_authority_dead` and `Lookup.UnsureSeatsCanMakeAQuorumOnlyWhileNoRingIsAnnounced`.
