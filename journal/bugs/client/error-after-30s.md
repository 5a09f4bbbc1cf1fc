# On an open session, the error came after 30 s

**Found by** the model tester for connectors.

**How it showed.** With the network silent, a connection failed after 30.7 s.

**Cause.** It waited for the verdict of the visit that was to resume the session, whose 30 s began only when
the silence was noticed. The call's own limit was 35 s.

**Fix.** A call that waits on a session ends at 29 s (see
[transfer-blocks-its-session](../session/transfer-blocks-its-session.md)), and any other just after a visit's 30 s.

**Cost.** Such a call says `timeout`, where the later verdict might have said more.

**Test.** `test_verdicts.py::test_a_connection_on_an_open_session_has_its_error_by_30_seconds`.
