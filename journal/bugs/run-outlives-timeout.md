# `run` outlived a failed program for as long as a backend did not read

**Found by** a model tester who tried the fixes.

**How it showed.** `curl -m 3` gave up on a frozen web server, and on a feed that only writes. `run` was still
there after 100 s.

**Cause.** A receipt [waits for a local backend's reading](publish-queue-gives-receipts.md), and `run` waited
for it without a limit, even when its status no longer depended on it.

**Open.** No fix has been tried. The wait could have a limit once the program has failed.

**Test.** `test_delivery.py::test_run_ends_if_its_program_fails_and_a_backend_never_reads`, expected to fail.
