# At its user's limit on processes, a host exited

**Found by** the model tester for use in the field.

**How it showed.** With one named backend down, it exited 1 with "Resource temporarily unavailable".

**Cause.** Each lookup of a name starts a thread, and nothing caught the failure.

**Fix.** That is now a failed lookup, and is tried again. The disk's thread had the same fault at its first
use, so a daemon starts it at once.

**Cost.** None.

**Test.** `test_backends.py::test_a_host_outlives_its_users_limit_on_processes`.
