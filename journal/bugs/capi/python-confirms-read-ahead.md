# A Python service confirmed what it had only buffered

**Found by** a model tester, by reading.

**How it showed.** A visitor's flush returned though the service never read its `StreamReader`.

**Cause.** asyncio's transport fills that buffer by itself, and the library took each `lh_read` for the application's.

**Fix.** With `lh_mark_read`, the reader says when its application has emptied the buffer, or is waiting for more.

**Considered.** Reading only on demand: `readline` would need a call for each byte. And a reset for a close with bytes left in the buffer: asyncio programs do that all the time, and can still read them. So that is a doubt.

**Cost.** It uses two private names of `asyncio.StreamReader`. The end of a visitor that wants a receipt reaches a service that has not read up to 2 s late, as it does in C.

**Test.** `test_library.py::test_what_a_python_service_has_only_buffered_is_not_confirmed`.
