# `publish` was never answered if its service was removed

**Found by** the model tester for connectors.

**How it showed.** 19 of 480 random requests had no answer.

**Cause.** The reply waited in the service's publisher, and was destroyed with it.

**Fix.** A request whose last `Reply` is destroyed fails. That covers every request of every daemon.

**Cost.** None.

**Test.** `test_client_lists.py::test_requests_are_answered_when_their_service_is_removed`, and
`Control.ARequestThatNothingWillAnswerFails`.
