# Python misjudged a stream that had been cut

**Found by** a model tester.

**How it showed.** `Node.close` was true though the last message had been written after a reset, and dropped. And `flush` raised `ResetError` for bytes that had been read before one.

**Cause.** The transport decided once, at the cut, whether anything was lost, and kept no counts.

**Fix.** It keeps how much was read and how much was written, dropped writes too, and both calls compare those.

**Test.** `test_a_reset_loses_what_is_written_after_it_and_nothing_that_was_read`.
