# `revoke` waits for loops that another host once had

**Found by** a model tester. It is still open.

**How it shows.** A service that was public on several loops turns private, on another host first. `revoke` there says `unconfirmed`, though every host runs.

**Cause.** Each loop passes for a host of its own, and nothing on the wire says whose it is.

**Rejected.** To forget every host that was public would also forget one that is off, and returns with an old list of clients.

**Test.** `test_a_host_does_not_wait_for_loops_that_another_once_had` is expected to fail.
