# After a crash, a node used pins that had lost their role

**Found by** a model tester of earlier fixes.

**How it showed.** After SIGKILL a node built circuits through guards that a vote had taken the role from, until it heard a newer roster.

**Cause.** The stored roster could be 5 minutes old. The node also asks those guards for the newer one, so they could have put that off.

**Fix.** A client or host stores its roster as soon as a pin loses or regains its role, or the barred relays change.

**Cost.** One write each time. A node that was off at the vote still has to hear of it.

**Test.** `OriginTest.ACrashCannotGiveAPinBackItsRoleOrLiftABar`.
