# One visitor can use up the source ports to a backend (open)

**Found by** a model tester.

**How it showed.** One visitor made 600 short connections a second to a backend in a container, and closed each first. Once 28,000 ports were in TIME-WAIT, another visitor was `busy`.

**Cause.** All dials to such a backend have one source address, and `EADDRNOTAVAIL` is only waited out. On loopback each session has an address of its own, and the kernel reuses ports.

**Not fixed,** for lack of time. A small program tried three ways to dial, with 20 ports and 200 connections:

| The dialler sets `SO_REUSEADDR`, and | Connections made |
|---|---|
| Lets `connect` choose | 20 |
| Then binds to port 0 | None: `EADDRINUSE` |
| Then binds to a port of its own choice | All |

So the host could choose its ports once the kernel has none. That was not built. It must know the machine's range, and rests on TCP timestamps. By the kernel's manual, `net.ipv4.tcp_tw_reuse = 1` frees such ports too; that was not tried.

**Test.** `test_distant_backends.py::test_one_visitors_short_connections_leave_a_source_port_for_another` is an expected failure.
