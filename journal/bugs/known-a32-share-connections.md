# Open: one visitor can take every connection of `share` or `receive`

**Found by** a model's reading of the code (a32).

**How it showed.** With 128 connections open and silent, another visitor gets 503.

**Cause.** The server counts connections, and knows nothing of sessions. It resets silent ones after two
minutes when it is full, but a visitor can open more.

**Fix.** Not attempted. A share for each session would help only against a careless visitor, since sessions
cost nothing.

**Cost.** None.

**Test.** `test_share.py::test_one_visitor_cannot_take_every_connection`, which is expected to fail.
