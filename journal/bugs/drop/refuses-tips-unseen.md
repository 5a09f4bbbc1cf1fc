# A drop refused tips while it was healthy, and logged nothing

**Found by** a model tester.

**How it showed.** On a disk that had gone read-only after errors, every tip got 500. With 3 MB above the reserve, every photo got 507. `status --check` passed in both.

**Cause.** The check only asked whether it might write, and for room for a message. 0.5.0 had logged each refusal, which [showed a source's time](log-has-time-of-a-source.md), and that fix left no sign at all.

**Fix.** The check writes and syncs a file with no name. It also asks for room for as much as had come of the last upload that found none. At first that reached the log, within a minute of the source's visit, so it is now only in `status`.

**Cost.** A stranger who sends more than the disk holds makes the drop unhealthy, though it goes on serving. A file system with no unnamed files is still only asked.

**Test.** `test_a_drop_that_has_refused_a_file_is_unhealthy_until_it_has_room` and `test_a_drop_whose_disk_fails_its_writes_is_unhealthy`, which failed without the fix.
