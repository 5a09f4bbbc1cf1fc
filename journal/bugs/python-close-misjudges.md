# Python's `Node.close` gave the wrong verdict

**Found by** a model tester.

**How it showed.** It returned True though most of a message under TLS was lost. It returned False for one that was written just before the close, and read.

**Cause.** TLS closes our transport only once its peer has answered, so the stream seemed to have no end. And a read that met the closing node counted as a loss.

**Fix.** A stream whose TLS is closing is waited for, and its loss counts. The library alone judges the streams of a node that closes.

**Cost.** A TLS stream that was reset with bytes unread counts as lost, though its program never closed it. One whose peer leaves the closing alert unread gives False too, where `run` exits 121: receipts do not show how much before it was read.

**Test.** `test_a_closing_python_node_tells_whether_all_was_read`, which failed in both cases without the fix.
