# A guard with two addresses lost its role at a reload

**Found by** a model tester.

**How it showed.** Its operator lowered `bandwidth` to under 1 MB/s, and its hosts drew new guards.

**Cause.** Authorities wished both for its whole description and for a form with only the first address. One entry granted both, so its kin changed twice, and its role was judged again by its new weight.

**Fix.** For a relay that is listed with both addresses, the shorter form is wished for only once the second has failed a probe, or 15 s of entries have not granted the whole.

A slow guard whose kin really changed, as by a move to another subnet, lost its role too. The least weight is now asked only of a relay with no class.
That changes what an entry holds, so it waits for the start of `fixes1`. A guard that moves among relatives of another class or colour still loses its role, as it must.

**Tests.** `PublicRules.ASlowGuardKeepsItsRoleWhenItMoves`, `PublicRules.AGuardWithTwoAddressesKeepsItsRoleAtAnyBandwidth`.
