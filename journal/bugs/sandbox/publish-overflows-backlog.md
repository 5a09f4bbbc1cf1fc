# A burst of visitors to a published server was reset, lost or left hanging

**Found by** a model tester for clients.

**How it showed.** Behind `run --publish`, a server with a backlog of 5 never heard of half of 60 visitors, who hung. Uploads were
reset, and short messages were lost after their sender had exited 0.

**Cause.** `run` dialled for each visitor at once. The dials that found no room were repeated at the same moment, and the kernel
completed more handshakes for the caller than it then had room for.

**Fix.** Visitors wait in order in `run`, which dials one at a time, and only when the backlog has room. One who
is reset before its end leaves the queue.

At first that queue had no bound but the files. The host did not see it, so a slow server was never `busy`, and visitors past the limit of open files were reset.
Now `run` accepts nobody while 16 wait, or while it lacks files. The backlog outside is half the size of the server's, and at least 64, so the host meets a full one, as it would with no `run`.

**Cost.** One more question to the kernel for each visit. A confirmed visitor who is still with the host is reset if the server takes nobody for a minute, as at any backend.

**Test.** `test_run.py::test_a_burst_waits_for_room_in_a_published_servers_backlog` and `test_hidden_workers.py::test_a_published_server_that_is_far_behind_is_busy`.
