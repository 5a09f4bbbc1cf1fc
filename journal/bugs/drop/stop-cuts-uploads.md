# Stopping a tip drop cuts its uploads

**Found by** a model reader.

**How it showed.** SIGTERM is promised to let streams finish. An upload whose last bytes came 5 s after it got no answer. This was listed as a limit, with no test.

**Cause, as read.** `receive` drains for a fixed 2 s, and has neither `--drain` nor `restart`.

**Open.** No attempt has been made yet.

**Test.** `test_open_uploads.py::test_a_drop_that_is_told_to_stop_lets_an_upload_finish` is expected to fail.
