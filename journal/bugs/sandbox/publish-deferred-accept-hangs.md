# In a crowd, a few visitors to a published server with `TCP_DEFER_ACCEPT` hung

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** With a backlog of 5 and 300 visitors at once, 6 had no answer in 70 s.

**Cause.** A deferred connection enters the backlog only with its first bytes. By then `run` had filled it with later visitors, and
kept it full, so the kernel dropped those bytes each time that TCP repeated them.

**Fix.** `run` keeps a place in the backlog for each deferred connection that has sent something. It keeps none for a silent one,
or a few visitors could shut out all others.

**Cost.** While the backlog is nearly full, more questions to the kernel.

**Left.** Its first bytes can still be dropped, and it then waits for TCP's next repeat:
`test_published_ports.py::test_a_crowd_does_not_overflow_a_published_server_that_defers_accepts`.

**Test.** `test_run.py::test_a_crowd_does_not_starve_a_visitor_whose_accept_was_deferred`.
