# Behind bridges, one upload made other visits time out

**Found by** the model tester for clients.

**How it showed.** A client with 256 kbit/s up uploaded to one service, and visits to others took 16 to 33 s or failed. A download did
the same, with the queue at the bridge.

**Cause, fix and cost** are those of [the bridged host](bridged-host-offline-in-download.md). A bridge keeps the window for its direction.

**Test.** `ProxyWindowTest.*`, `test_guide_blocked.py::test_behind_bridges_a_download_on_a_thin_line_keeps_nobody_out`.
