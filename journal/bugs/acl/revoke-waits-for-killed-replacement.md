# `revoke` waited for two processes that were killed during a restart

**Found by** a model tester.

**How it showed.** A host was replaced, killed and started cold. A second host's `revoke` then failed twice as `unconfirmed`, in 6 of 12 runs. With a standby and the kill straight after the new process's address, it was two runs of two. With 0.3 s between them it was none.

**Cause.** The second host had seen two runs of one host alive together, and neither had yet said that it was leaving. So it kept both for 10 minutes, as a clone and its original. A failed restart left its process behind in the same way.

**Fix.** A replacement's knocks name the run whose folder it has, from its start. That pair is no sign of a clone. A run that is leaving does not count as the successor of its own replacement.

**Rejected.** Coding the line of descent into the run's id needs no knock, but with thousands of services two ids would soon collide.

**Left.** A host that has had a replacement's answer, but never its knock, still waits. `--forget-silent` ends that. So does a host of 0.4.1.

**Test.** `MembershipTest.NoRevocationWaitsForTwoRunsThatWereKilledInTheMiddleOfAReplacement` and `MembershipTest.NoRevocationWaitsForASuccessorThatFailed`.
For what is left, `MembershipTest.ARevocationCanWaitForAKilledReplacementThatNeverKnocked` is expected to fail.
