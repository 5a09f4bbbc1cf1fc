# An `allow` was never answered if its service was removed

**Found by** the model tester for privacy.

**How it showed.** No answer came, so a `revoke` behind it on that connection was never read, and its client
stayed in.

**Cause.** That of [control-never-answered](control-never-answered.md).

**Fix.** The same, but `allow` answers that the client is allowed and not published. It is on the stored list
by then, and a failure would be untrue once the service is added again.

**Cost.** None.

**Test.** `test_client_lists.py::test_requests_are_answered_when_their_service_is_removed`.
