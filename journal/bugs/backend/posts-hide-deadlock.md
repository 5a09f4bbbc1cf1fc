# Forms whose bodies come late hide a deadlock

**Found by** a model tester.

**How it showed.** A backend read every request and answered none. While visitors posted forms whose body came 0.3 s after the head, its host was still healthy after 45 s. [The fix for whole requests](busy-hang-never-found.md) leaves this, which 0.5.0 has too.

**Cause.** A survey that catches a connection in the middle of an upload calls the backend occupied, even if that connection can hold no last worker.

**Fix.** A request *overtakes* a late probe if it began after it, and no worker was waiting on its connection. Once one such has been read whole and is unanswered, the program evidently reads without a worker being freed. Further ones then explain nothing, until it sends anything.

Ignoring all of them would be simpler. But a server with one worker may prefer its open connections to new ones, and a visitor could then fail it with one slow upload.

**Test.** `test_slow_requests.py::test_a_health_check_finds_a_deadlock_while_visitors_post_forms` and `BackendUseTest.AnUploadThatCameAfterAStuckRequestExplainsNothing`.
