# An emptied `version` file stopped a daemon for good

**Found by** a model tester, in passing.

**How it showed.** Every start exited, calling the file damaged, with no word of what to do.

**Cause.** Anything but the exact line was refused.

**Fix.** A file that is empty, blank or all zeros is written again, since each other file names its own
format. For other content the message says when it is safe to delete.

**Cost.** None.

**Test.** `test_host_settings.py::test_a_version_file_that_a_crash_emptied_is_written_again`.
