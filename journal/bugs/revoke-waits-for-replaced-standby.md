# Open: `revoke` on a replaced standby can wait for the process that has exited

**Found by** a model tester for the core, and repeated by another in 3 of 178 replacements.

**How it showed.** With no fault, `revoke` exited 1 with `unconfirmed`, and named the old process. The revocation held.

**Cause,** by reading. A standby exits once the leader has heard that it is leaving, which can be before its successor has. The successor has seen it alive under its own host id, and so keeps it for 10 minutes as a possible clone.

**Not tried.** The lender could name its instances, so that the successor knows them from a clone's.

**Test.** Expected to fail: `MembershipTest.AReplacedStandbyThatLeftUnheardCanStayUnconfirmed`. A cure must also tell that test's successor whom it replaces.
