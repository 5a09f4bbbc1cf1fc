# A host that was off served a client whose `revoke` had succeeded

**Found by** a model tester.

**How it showed.** The second host started after the first one's descriptor had expired, so nothing told it.

**Cause.** No message can reach such a host, and `revoke` exited 0 all the same. It forgot a silent host after 10 minutes, and one that left at once.

**Fix.** The record keeps every host that was ever met, and `revoke` fails until each has confirmed or the operator gives it up with `--forget-silent`. Two further ways to miss a revocation are closed: knocks go on until both hosts' digests agree, where they carried the newest 64, and only a quorum renews a lease.

**Tried, or wrongly guessed.** A host could refuse to serve until it has heard from every other. Then no standby could start after the first host was lost.

A run that had once lived beside the one that it replaced passed for a clone ever after. So when it was killed and its host started again, `revoke` failed for 10 minutes. That mark now goes when the other run has left.

**Cost.** A host that is given up, or restored into a new folder, must be forgotten once on each of the others.

**Later.** A restart brought back a host that had been given up. That [is fixed](../replica/forgotten-host-returns.md).

**Test.** `test_revocations.py::test_revoke_fails_until_a_host_that_it_once_met_has_confirmed`, `MembershipTest.AHostThatIsLongGoneIsUnconfirmedUntilItIsForgotten` and `.KnocksCarryMoreRevocationsThanFitInOne`.
