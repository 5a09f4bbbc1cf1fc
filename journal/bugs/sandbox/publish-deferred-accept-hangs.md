# In a crowd, a few visitors to a published server with `TCP_DEFER_ACCEPT` hung

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** With a backlog of 5 and 300 visitors at once, 6 had no answer in 70 s.

**Cause.** A deferred connection enters the backlog only with its first bytes. By then `run` had filled it with later visitors, and
kept it full, so the kernel dropped those bytes each time that TCP repeated them.

**First fix.** `run` kept a place in the backlog for each deferred connection that had sent something. That [needed a second fix](publish-backlog-0-defer-slow.md), and first bytes could still be dropped.

**Fix.** Inside `run`, the seccomp filter answers `TCP_DEFER_ACCEPT` with success and does nothing. Every connection then takes its place as it is dialled, and the keeping of places is deleted.
The option only saves a wake-up: the kernel hands over a silent connection after a while anyway, and any visitor can send one byte.

**Considered.** Holding each visitor's first bytes until there is room would keep the option, with a second queue and a third state for each visit.

**Cost.** A server that takes one connection at a time now waits for a silent visitor, as it does without the option.

**Test.** `test_run.py::test_a_crowd_does_not_starve_a_visitor_whose_accept_was_deferred`, and `test_published_ports.py::test_a_crowd_does_not_overflow_a_published_server_that_defers_accepts`.
That one waited for more connections than the backlog holds, which no longer come. It now serves the whole crowd, and still allows no overflow.
