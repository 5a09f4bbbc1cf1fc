# A frozen server behind `run --publish` is found late, or never

**Found by** a model tester.

**How it showed.** With no `--health`, its host was still healthy after 120 s, where 60 to 70 s is promised. With `--health`, uploads on kept connections hid it for good. Since [a fix for deadlocks](../backend/busy-hang-never-found.md) that took 18.6 s, where 5 to 6 s is promised.

**Cause.** `PublishedPort::admit` accepts every caller at once, so the backlog that the host watches is always empty. `HostPipe::read` takes bytes whether or not the server reads, and the host counts that as the server's reading.

**Fix, for a server with no `--health`.** `run` watches the backlog inside by the host's own rule, and stops listening outside while the server is deaf. The host then says "is down": after 64 s, in the finder's script.
A model tester showed that one stuck `SO_REUSEPORT` worker and a quiet minute then closed the port for good. So every listener at that address must have a caller waiting.

**Open, for uploads.** The host cannot tell `run`'s reading from the server's. `run` could leave each burst in the socket until the server has read its start. That was not built: it would add a poll to every request, and would stall a server that waits for more before it reads any.

**Test.** `test_hidden_workers.py::test_a_frozen_published_server_is_found_with_no_health_check`.
`test_open_health.py::test_a_health_check_finds_a_frozen_published_server_among_uploads` is expected to fail.
