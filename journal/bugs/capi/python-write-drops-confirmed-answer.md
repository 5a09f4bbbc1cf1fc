# A failed write in Python dropped an answer that had arrived whole

**Found by** a model tester.

**How it showed.** A service answered, flushed and closed its node. Its visitor wrote a byte and then read, and got `ResetError` in place of the answer.

**Cause.** At the failed write, the transport reset the stream with the answer's rest still in the library. And asyncio's reader raises an error ahead of the bytes that it holds.

**Fix.** At a reset, the transport first hands over the rest, if the clean end had come. The reader keeps a message that has ended. `drain`, `flush` and `Node.close` still tell of the failed write, and a cut message still raises.
A service's streams do the same, as in C.

**Cost.** A protocol that has paused its reading can be given up to 256 KiB more, just before `connection_lost`. Waiting for it would leave a blocked `drain` waiting too.

**Test.** `test_a_failed_python_write_is_told_and_drops_no_whole_answer`. Its whole answers failed without the fix.
