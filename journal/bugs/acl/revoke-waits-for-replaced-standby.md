# `revoke` on a replaced standby could wait for the process that had exited

**Found by** a model tester for the core, and repeated by another in 3 of 178 replacements.

**How it showed.** With no fault, `revoke` exited 1 with `unconfirmed`, and named the old process. The revocation held.

**Cause.** A standby exits once the leader has heard that it is leaving, which can be before its successor has. The successor had seen it alive under its own host id, and so kept it for 10 minutes as a possible clone.

**Fix.** The lender names its instances in its terms. Once the successor has taken its place, it treats those as leaving: it drops one that is silent, and `revoke` waits out its lease. Any other twin is still waited for.
A lender of 0.4.0 names none, which is right, since it may only be frozen, and can then pass on late bytes.

**Test.** `test_revoke_does_not_wait_for_a_replaced_standby_that_ended_unheard` and `MembershipTest.ARevocationWaitsForASilentCloneAndNotForTheRunThatWasReplaced`.
