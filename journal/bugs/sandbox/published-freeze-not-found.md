# A frozen server behind `run --publish` is found late, or never

**Found by** a model tester.

**How it showed.** With no `--health`, its host was still healthy after 120 s, where 60 to 70 s is promised. With `--health`, uploads on kept connections hid it for good. Since [a fix for deadlocks](../backend/busy-hang-never-found.md) that took 18.6 s, where 5 to 6 s is promised.

**Cause, as read.** `PublishedPort::admit` accepts every caller at once, so the backlog that the host watches is always empty. `HostPipe::read` takes bytes whether or not the server reads, and the host counts that as the server's reading.

**Open.** No attempt has been made yet.

**Test.** `test_open_health.py::test_a_frozen_published_server_is_found_with_no_health_check` and `test_open_health.py::test_a_health_check_finds_a_frozen_published_server_among_uploads` are expected to fail.
