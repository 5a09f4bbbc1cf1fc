# A published server lost bytes for which the sender had a receipt

**Found by** a model tester for clients.

**How it showed.** `run` sent 300 kB and exited 0, and its client was stopped. A slow server behind `run --publish`
got 226 kB and a reset.

**Cause.** A host's receipt means that its backend's socket has the bytes, and that socket is `run`'s. On a later
reset `run` dropped what it held.

**Fix.** A host's reset waits behind all that came before it, as it would in the server's own socket. If the
host's end had come, the server gets that too.

**Considered.** Holding back the receipt cannot work: a host gives it 2 s after the end, once the bytes are acknowledged.

**What failed.** Waiting until the server had read the bytes kept the reset from one that streams, and never reads again.

**Cost.** A server with more input unread than its socket holds learns of a reset only when that has found room, or it has written 256 KiB more.
If it wrote just as the reset came, or the port is a Unix socket, it may get every byte and a reset in place of the end.

**Test.** `test_published_ports.py::test_a_published_server_gets_what_came_before_its_host_went`,
`test_a_published_server_that_does_not_read_hears_of_a_reset`.
