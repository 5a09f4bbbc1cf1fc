# Behind bridges, one download made a host `offline`

**Found by** the model tester for clients.

**How it showed.** `share` behind bridges at 512 kbit/s, with one download: ten of ten other visitors were told `offline`.

**Cause.** A link keeps its queue short by giving the kernel little. But that socket ended at the transport, on loopback, which took a whole
circuit's window into buffers where no quiet cell can pass.

**Fix.** Links through a proxy or a transport, and those that a bridge accepts, keep a window of their own (`ProxyWindow`). Pings among
the cells show what has arrived and how late. The peer answers them as any ping, so the wire is the same.

**Cost.** One pong for each 8 cells on a thin line, and far fewer on a fast one. From the pings a guard can tell that a user has a proxy.

**Test.** `ProxyWindowTest.*`, `test_guide_blocked.py::test_behind_bridges_a_download_on_a_thin_line_keeps_nobody_out`.
