# A requirement could come before its start, and reset every stream

**Found by** a model tester.

**How it showed.** The authorities voted `require.steady soon` while `start.steady` was a week ahead. From then on every stream was reset after each change of period.

**Cause.** A client stops taking a listed instance as proof from the requirement, and sends challenges only from the start. Between the two nothing could confirm a host. An authority held back a requirement only for relays that lacked the capability.

**Fix.** An authority holds back any vote that would put the requirement of a capability with a default start before that start, whichever of the two it moves, and `network status` says why. That changes only what it asks for, so entries stay the same for every release. Making `has_started` true from the requirement was rejected: authorities use it to work out late marks, and would have differed from those of 0.5.0.

**Test.** `Requiring.NeverComesBeforeTheStart`, which failed without the fix.

**At the origins.** Authorities of 0.5.0 can still carry such a vote. So a client now challenges, and a host proves, from the start or the requirement, whichever is first. Mending only the client failed: the host did not answer.
With an authority of 0.5.0, 4 of 4 streams were then reset, and none with both mended. `ProofKeys.AreShownOnceSteadyIsRequiredThoughItHasNotStarted` tests the host's half.
