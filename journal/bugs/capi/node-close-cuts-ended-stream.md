# A node's close cut a stream that it was to deliver, and left others open

**Found by** a model tester.

**How it showed.** `Node.close` was false for 250 kB that had been given their end and were all read, when the service wrote back meanwhile. And `wait_closed` never returned after `Node.close` if the peer had ended.

**Cause.** A byte for a closed stream reset it at once, ahead of its receipt. A Python transport learnt of the close only from a failed read or write.

**Fix.** A stream that its node has closed discards what comes, confirms none of it, and is reset only after its own receipt. `Node.close` ends every transport.

**Rejected.** The same wait after `lh_close`. That has no limit of 5 s, so a peer that writes and never reads would go on for ever.

**Test.** `EndedStream.OutlastsWhatItsPeerWritesWhileItsNodeClosesAndConfirmsNoneOfThat` and `test_library.py::test_a_nodes_close_closes_the_streams_that_nobody_reads`. Both failed without the fix.
