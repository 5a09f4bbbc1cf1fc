# `revoke` waited for loops that another host once had

**Found by** a model tester.

**How it showed.** A service that was public on several loops turned private, on another host first. `revoke` there said `unconfirmed`, though every host ran.

**Cause.** Each loop passes for a host of its own, and nothing on the wire said whose it is.

**Fix.** A private service's knocks name each further loop that their sender could have. Once it has stored a revocation, those loops are waited for only while they answer, [as a host's own are](revoke-waits-for-own-loops.md).

**Rejected.** To forget every host that was public would also forget one that is off, and returns with an old list of clients.
To strike the named loops from the record would let a thief have an honest host forgotten for good. An answer has no room for seven ids.

**Cost.** None on the wire, since knocks are padded. A host of 0.4.0 names no loops, so beside one `--forget-silent` is still needed once.

**Tests.** `test_a_host_does_not_wait_for_loops_that_another_once_had`, which failed without the fix, and `MembershipTest.AnEndedLoopIsUnconfirmedOnlyUntilItsHostHasConfirmed`.
