# A backend that hung around a restart was not found for the whole drain

**Found by** a model tester. [The fix for uploads](../backend/upload-fails-restart.md) caused it.

**How it showed.** With a drain of 60 s, the standby got its first visit after 65 to 71 s, and not 7.

**Cause.** The new process excused all silence for as long as the old one lived.

**Fix.** It now asks. The old process goes on probing and surveying its own connections, and twice a second names the backends that its visitors occupy. Only that excuses silence.

**Test.** `test_health.py::test_a_replaced_process_that_still_drains_hides_no_hang`.
