# With the authorities down, a private host that wakes alone served nobody

**Found by** a model tester.

**How it showed.** The authorities were down. One of a private service's two hosts was paused for a period, and the other died meanwhile. The first woke in a period with no announced ring.
It logged "it is checking that no other host serves it" and published nothing, and allowed clients' visits failed. That befell 4 of 4 hosts in each of three runs, and 1 of 4 when the pause itself began on a derived ring.
Four that were watched were still dark after 631 s, so it outlasts a silent entry. With the authorities up all served within seconds, and a host that was restarted served at once.
A woken standby also never learned of a revocation that the dead host had published. The revoked client was never served.

**Cause,** by reading. A woken host looks its service up before it serves. No seat of a derived ring is sure, and that ring holds no descriptor, so there is neither a quorum nor a hint.
A private host that knows of a sibling then looks again, in `Siblings::end_lookup`, since that one may have revoked a client. [Unsure seats count](../directory/private-stalls-without-authorities.md) only in a lookup that is made for the lease alone.

**Fix.** They count in every lookup of a private host that knows of another instance. An answer of "not found" goes on to the last period's descriptor, so a revocation there is learned for as long as that has not expired.

**Test.** `WokenHost.APrivateOneOutlastsItsDeadSiblingWithOrWithoutAuthorities`.
