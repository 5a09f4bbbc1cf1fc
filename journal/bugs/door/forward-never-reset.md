# A writer that was blocked on a forward was never reset

**Found by** the model tester for streams.

**How it showed.** Its host was killed, and 65 s later the write still hung.

**Cause.** After the client's reset a splice passed on what had come before, with no limit, to an application
that was not reading.

**Fix.** If the application writes after the reset, it is reset once it has read nothing for 2 s.

**Considered, and wrong guesses.** A plain limit would cut the answer of a slow reader that never writes. As
with TCP, that one finds the reset when it has read the rest.

**Cost.** None.

**Test.** `test_local_ports.py::test_a_writer_that_is_blocked_on_a_forward_is_reset`.
