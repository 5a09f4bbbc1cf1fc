# A burst of visitors to a published server was reset, lost or left hanging

**Found by** a model tester for clients.

**How it showed.** Behind `run --publish`, a server with a backlog of 5 never heard of half of 60 visitors, who hung. Uploads were
reset, and short messages were lost after their sender had exited 0.

**Cause.** `run` dialled for each visitor at once. The dials that found no room were repeated at the same moment, and the kernel
completed more handshakes for the caller than it then had room for.

**Fix.** Visitors wait in order in `run`, which dials one at a time, and only when the backlog has room. One who
is reset before its end leaves the queue.

**Cost.** One more question to the kernel for each visit. The host does not see this queue, so a slow server serves late and is not
called `busy`. Past the limit of open files, visitors are reset.

**Test.** `test_run.py::test_a_burst_waits_for_room_in_a_published_servers_backlog`.
For what is left, `test_open_health.py::test_a_published_server_that_is_far_behind_is_busy` is expected to fail.
