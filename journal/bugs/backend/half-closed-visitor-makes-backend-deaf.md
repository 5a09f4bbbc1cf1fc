# A half-closed visitor made a backend pass for hung

**Found by** a model tester. [Finding a hung backend without a probe](../linux/hung-backend-without-health.md) brought it, so no release has it.

**How it showed.** A visitor ended its request and read a long answer from the only worker, while another waited. After a minute the service moved.

**Cause.** A half-closed connection counted as served only while its kernel had bytes to send, which it seldom has for a quick reader.

**Fix.** Every connection that the backend holds open counts.

**Test.** `test_deaf_backends.py::test_a_frozen_backend_yields_and_one_that_a_visitor_holds_does_not`, which fails with the fix undone.
