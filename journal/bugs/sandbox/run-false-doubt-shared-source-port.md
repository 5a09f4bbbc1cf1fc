# `run` exited 121 for a success if two connections had one source port

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** A program made 400 connections to 20 ports, and closed each with some of its answer unread. All were read, but
`run` waited 5 s and exited 121. A sure loss on such a connection gave 121 too.

**Cause.** The kernel uses one source port for several destinations. All are redirected to one listener, so the later ones get
another port on the way. `run` looked for the program's socket, and for the notice of its close, under that other port.

**Fix.** `run` asks the kernel's connection tracker for the program's own port. A close with `SO_LINGER` 0 wipes the destination port
from its notice, which now goes to a connection that is closed and has had none.

**Cost.** One more question to the kernel for each connection. A kernel without `nf_conntrack_netlink` does not answer it, and the
false doubt remains there.

**Test.** `test_run_losses.py::test_run_tells_apart_connections_from_one_source_port`.
