# `connect` shut down its caller's output

**Found by** a model tester for clients.

**How it showed.** With output on a socket, as under systemd, a script died of SIGPIPE at its first `echo`
after `connect`.

**Cause.** `shutdown` acts on every holder of a socket.

**Fix.** `connect` only closes its output, unless its input is the same socket. Then nothing else would pass
the end on, and it also waits until that socket's peer has everything.

**Cost.** A reader of such a socket sees the end when its last writer has closed, as with a pipe.

**Test.** `test_receipts.py::test_connect_ends_a_socket_only_if_it_is_its_input_too`.
