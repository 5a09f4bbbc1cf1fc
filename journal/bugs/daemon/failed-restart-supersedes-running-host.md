# A failed restart shut the running host or its visitors out

**Found by** a model tester.

**How it showed.** A restart onto superseding keys failed over another service's backend. The old process went on, called itself reachable, and got no visit.
One that made a service private gave its visitors `key_rejected` until it had failed.

**Cause.** The new process published while on trial, and later keys cannot be taken back.

**Fix.** It holds back a service whose keys' generation or privacy differs, until the replacement is decided. Working points and well backends count as having caught up. The old process then serves until that service has published, or for 5 s.

**Test.** `test_replace.py::test_one_that_fails_has_shut_no_visitor_out`.
