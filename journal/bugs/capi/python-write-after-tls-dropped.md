# A Python write after TLS had closed was dropped in silence

**Found by** a model tester.

**How it showed.** The peer closed, and the program then wrote. `drain` returned, and `Node.close` gave True.

**Cause.** asyncio's TLS has no half-close, and drops such a write before our transport sees it.

**Fix.** The transport watches TLS's writes. One that would be dropped makes `drain` raise `ResetError` and `Node.close` give False. What had come can still be read.

**Cost.** It uses one more private name of asyncio.

**Test.** `test_library.py::test_a_python_write_after_tls_has_closed_is_told`, which failed without the fix.
