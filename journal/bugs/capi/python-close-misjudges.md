# Python's `Node.close` gave the wrong verdict

**Found by** a model tester.

**How it showed.** It returned True though most of a message under TLS was lost. It returned False for one that was written just before the close, and read.

**Cause.** TLS closes our transport only once its peer has answered, so the stream seemed to have no end. And a read that met the closing node counted as a loss.

**Fix.** A stream whose TLS is closing is waited for, and its loss counts. The library alone judges the streams of a node that closes.

**Cost.** A TLS stream that was reset with bytes unread counts as lost, though its program never closed it.

**Test.** `test_a_closing_python_node_tells_whether_all_was_read`, which failed in both cases without the fix.

## The closing alert

A model tester then got False for a request that was read and answered, since the server left TLS's closing alert unread.

**Fix.** The alert no longer counts as written. A host sees only whether all was read, so a visitor holds the alert until the rest has its receipt, and then sends it with the stream's end.
If only the alert is unread 5 s after TLS or the node has closed, the stream is reset, which the library does not count. A service's alert need only arrive.

**Cost.** A visitor's TLS close takes up to two more round trips. `Node.close` still waits 5 s for a peer that neither reads the alert nor closes.

**Test.** `test_a_closing_python_node_excuses_only_an_unread_tls_alert`. Its first case failed without the fix, and in its second two unread bytes give False.
