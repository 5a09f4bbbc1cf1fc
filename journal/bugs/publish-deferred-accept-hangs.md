# A crowd stalls at a published server with `TCP_DEFER_ACCEPT`

**Found by** a model tester. It is open, and 0.4.0 has it.

**How it shows.** With a backlog of 5 and 300 visitors at once, six confirmed connections had no answer in 70 s. With a backlog of 128 all were served, the slowest in 18 s.

**Cause.** Such a connection enters the backlog only with its first byte. So `run` [sees room](publish-overflows-backlog.md) and dials the whole crowd, and those that overflow wait for TCP to try again.

**No fix was tried.** To count connections that have sent nothing would let a few silent visitors shut out all others.

**Test.** `test_published_ports.py::test_a_crowd_does_not_overflow_a_published_server_that_defers_accepts`, which is expected to fail. It shows the overflow, and not the wait.
