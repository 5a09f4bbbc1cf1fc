# Each returning visitor's first request failed after a host was replaced

**Found by** the model tester who recorded histories.

**How it showed.** Minutes after a standby had taken over from a host that lost power, all five returning
visitors got 502 once.

**Cause.** Nothing tells an idle session that its host is gone. The request left with the Open, so when the
new host did not know the session, the client could not tell whether the old one had acted on it.

**Fix.** A request leaves with its Open only if the host has confirmed something in the last 10 s. Otherwise
it waits for the answer, and can move to a new session.

**Considered, and wrong guesses.** Keepalives on idle sessions would find the loss sooner, at a cost to every
idle client, and would give a service a signal to time.

**Cost.** The first request on a session that has been quiet for 10 s takes 7 more link round trips: 0.35 s on
50 ms links.

**Test.** `test_verdicts.py::test_a_returning_visitor_is_served_by_the_host_that_replaced_a_silent_one`.
