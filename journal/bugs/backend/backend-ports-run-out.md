# One visitor can use up the source ports to a backend

**Found by** a model tester.

**How it showed.** One visitor made 600 short connections a second to a backend in a container, and closed each first. Once 28,000 ports were in TIME-WAIT, another visitor was `busy`.

**Cause.** All dials to such a backend have one source address, and `EADDRNOTAVAIL` is only waited out. On loopback each session has an address of its own, and the kernel reuses ports.

A small program tried three ways to dial, with 20 ports and 200 connections:

| The dialler sets `SO_REUSEADDR`, and | Connections made |
|---|---|
| Lets `connect` choose | 20 |
| Then binds to port 0 | None: `EADDRINUSE` |
| Then binds to a port of its own choice | All |

**Fix.** So once the kernel has no port left, the host draws one from the last quarter of the kernel's range, and asks for that. If it is in use, the dial waits and draws again, as it did for any shortage.

The quarter is a precaution. A kernel that chooses no port which somebody has asked for, whatever the peer, would in time have none for the host's guards. A small program did not show that on Linux 7.3, and no older kernel was tried.

**Cost.** It rests on TCP's timestamps. With a backend that has them off, the ports still run out.

**Test.** `test_distant_backends.py::test_one_visitors_short_connections_leave_a_source_port_for_another`.
