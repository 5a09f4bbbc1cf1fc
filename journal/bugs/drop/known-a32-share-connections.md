# One visitor could take every connection of `share` or `receive`

**Found by** a model's reading of the code (a32).

**How it showed.** With 128 connections open and silent, another visitor got 503.

**Cause.** The server counted connections, and knew nothing of sessions.

**Fix.** Each of 128 sessions has a first connection of its own. They share 128 more, and a session gets another only while it holds fewer than are free.

**What failed.** With one pool and that last rule alone, eight sessions could take it all.

**Still open.** One visitor can open 128 sessions. Sessions cannot be linked, by design, so that looks
just like 128 visitors. Making room by resetting the slow would cut honest readers who pause.

**Cost.** One session has 65 connections at most, and fewer in a crowd. The server may have 255 threads.

**Test.** `test_share.py::test_one_visitor_cannot_take_every_connection`, `test_twenty_sessions_cannot_take_every_connection`, and the expected failure
`test_a_visitor_with_many_sessions_cannot_take_every_connection`.
