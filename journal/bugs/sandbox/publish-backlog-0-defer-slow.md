# A published server with `listen(0)` and `TCP_DEFER_ACCEPT` served ten visitors a second

**Found by** a model tester. [Keeping places for deferred connections](publish-deferred-accept-hangs.md) brought it, so no release has it.

**How it showed.** Of 200 visitors at once, the last was served after 18 s, and not 1 s.

**Cause.** A visitor had a place only once its bytes had been passed on, and the next was dialled before that. So two shared the only place,
the second's bytes were dropped, and the place was kept empty until TCP repeated them 200 ms later.

**Fix.** A visitor whose bytes are already waiting has its place from the moment that it is connected. In 0.5.0 [nothing is deferred](publish-deferred-accept-hangs.md), and that is deleted.

**Cost.** One more question to the kernel for each connection.

**What failed.** The test first read the listener's own count of drops, as the expected failure beside it did. That also counts each deferred handshake, so it was never 0. Both now read `ListenOverflows`.

**Test.** `test_published_ports.py::test_visitors_who_have_spoken_take_turns_at_a_server_that_defers_accepts`, which failed without the fix.
