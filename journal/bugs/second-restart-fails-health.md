# After a second restart, the newest process loses touch with the first

**Found by** a model tester. It is not fixed.

**How it showed.** A slow upload through the first process held a backend's only worker. About 5 s after a second restart, the host called the backend hung, and its standby took over. Later keys did not reach the first process either: `revoke` exited 0, and the stream went on for 2 to 5 s. Nor does a turn to private, and then the stream can last until the drain ends.

**Cause.** Each process has a connection only to the one that it replaced, and passes `occupied` and `superseded` along. The second has no stream and exits, which cuts the chain.

**What would fix it.** The second could hand its connection on as it exits. It could instead stay until the first has ended, but every restart within a long drain would then leave an idle process. Neither has been tried.

**Tests,** expected to fail: `test_replaced_process.py::test_an_upload_fails_no_health_check_after_a_second_restart` and `test_replaced_process.py::test_a_revocation_binds_a_process_that_was_not_private_two_restarts_ago`.
