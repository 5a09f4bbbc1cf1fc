# Forms whose bodies come late hide a deadlock

**Found by** a model tester.

**How it showed.** A backend read every request and answered none. While visitors posted forms whose body came 0.3 s after the head, its host was still healthy after 45 s. [The fix for whole requests](busy-hang-never-found.md) leaves this, which 0.5.0 has too.

**Cause, as read.** A survey that catches a connection in the middle of an upload calls the backend occupied, even if that connection can hold no last worker.

**Open.** No attempt has been made yet.

**Test.** `test_open_slow_requests.py::test_a_health_check_finds_a_deadlock_while_visitors_post_forms` is expected to fail.
