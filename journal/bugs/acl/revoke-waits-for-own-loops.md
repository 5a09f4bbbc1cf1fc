# `revoke` waited for loops that its own host once had

**Found by** a model tester.

**How it showed.** A lone host with `--loops 3` was made private. Every `revoke` then failed as `unconfirmed`, even after a restart.

**Cause.** Each loop has a host id of its own, and so was stored as another host.

**Fix.** A host can derive the ids of all its loops, and waits only for those that still answer.

**Test.** `test_a_host_does_not_wait_for_loops_that_it_once_had`.
