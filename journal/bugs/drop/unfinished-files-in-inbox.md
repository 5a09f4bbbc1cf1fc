# A drop keeps unfinished files among the tips

**Found by** a model tester.

**How it showed.** A job that moved the inbox's files took an `.incomplete-*` one too. Its source sent everything, and was then told that the receiver cannot write. A crash's 4 MB were still there after a restart.

**Cause, as read.** The unfinished file has a name in the inbox, and nothing sweeps.

**Open.** No attempt has been made yet.

**Test.** `test_open_uploads.py::test_collecting_the_inboxs_files_harms_no_upload` and `test_open_uploads.py::test_a_restart_removes_the_unfinished_file_that_a_crash_left` are expected to fail.
