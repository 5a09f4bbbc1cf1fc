# A stopping host reset a stream that it had confirmed

**Found by** a reading of the code, and shown by the model tester for streams.

**How it showed.** SIGTERM came just after a client had confirmed a first visit to its application. The
request was reset.

**Cause.** The host said goodbye at once to every session with no stream, though an Open that its greeting had
promised was on its way. It also refused to begin a promised session, and exited with joins under way.

**Fix.** It sends Drain, and gives each client 4 s to leave or to send that Open. It waits for joins under
way.

**Tried, or wrongly guessed.** Draining a session is not enough to end it: it waits for its Drain to be
acknowledged, so a dead client held a stopping host for 58 s. Idle ones are aborted. A host whose `--drain` ran
out also exited before its goodbyes had left, so its clients tried to resume for 45 s. It now waits 250 ms.

**Cost.** A stop takes a round trip longer with idle sessions, and up to 4 s if one of their clients is dead.
`--drain` still bounds it.

**Test.** `test_winding_down.py::test_a_stopping_host_serves_a_stream_that_it_has_confirmed`.
