# Open: `run --publish` resets a slow reader 60 s after the server has ended

**Found by** a model tester for clients.

**How it showed.** A server sent 100 MB and exited. Visitors read fast at first, and then 6 kB/s. After 60 s, 14 of 16 were reset, and `run` exited 1.

**Cause.** `run` drops a visitor who takes nothing for 60 s, or any visitor could keep the server from being started again. But a fast start
grows the visitor's socket, the session's window and the host's socket to megabytes, and each reopens only in large steps.

**Fix.** None was built. A slow reader and one who has stopped look alike to the host until the client gives credit, and to the client until
the visitor's kernel reopens its window. So no count that `run` could read tells them apart, and a longer limit only moves the rate at which it fails.

**Test.** `test_delivery.py::test_an_ended_published_server_waits_for_a_steady_reader`, which is expected to fail.
