# Python's streams refused `start_tls` and `sendfile`

**Found by** a model tester, by reading.

**How it showed.** The first raised `TypeError`, and the second `RuntimeError`.

**Cause.** asyncio takes only transports that have certain private marks, and its TLS is a `BufferedProtocol`, which ours did not feed.

**Fix.** The transport has those marks, and feeds both kinds of protocol. `sendfile` swaps the protocol for a while. That swap does not count a service's
buffered bytes as read, and no protocol is told to resume that was never paused.

**Cost.** It uses more private names of asyncio. `flush` takes no writer under TLS.

**Test.** In `test_library.py`, `test_both_ends_of_a_stream_start_tls` and `test_sendfile_keeps_the_order_and_confirms_nothing_unread`.

**What failed.** At first a hello that had already come went to the plain reader before a service's task could start TLS, and a model tester's visitors hung. The first read now waits a turn of the loop.
