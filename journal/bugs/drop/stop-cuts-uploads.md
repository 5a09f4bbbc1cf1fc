# Stopping a tip drop cuts its uploads

**Found by** a model reader.

**How it showed.** SIGTERM is promised to let streams finish. An upload whose last bytes came 2 s after it got no answer. This was listed as a limit, with no test.

**Cause, as read.** Not traced. The drop's server runs in the host's own process, and has no `restart`.

**Open.** No attempt has been made yet.

**Test.** `test_open_uploads.py::test_a_drop_that_is_told_to_stop_lets_an_upload_finish` is expected to fail.
