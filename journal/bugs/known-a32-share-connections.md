# One visitor could take every connection of `share` or `receive`

**Found by** a model's reading of the code (a32).

**How it showed.** With 128 connections open and silent, another visitor got 503.

**Cause.** The server counted connections, and knew nothing of sessions.

**Fix.** A session gets another connection only while it holds fewer than are free.

**Still open.** Eight sessions can take them all. Sessions cannot be linked, by design, so one visitor with many looks
just like many visitors. Making room by resetting the slow would cut honest readers who pause.

**Cost.** One session has 64 connections at most, and fewer in a crowd.

**Test.** `test_share.py::test_one_visitor_cannot_take_every_connection`, and the expected failure
`test_a_visitor_with_many_sessions_cannot_take_every_connection`.
