# An answer was lost to the reset that followed it

**Found by** the model tester for streams.

**How it showed.** A backend answered and closed with the request unread. 44 to 83 of 100 visitors got a bare
reset, with no reply from the proxy.

**Cause.** Opened, Data and Reset came in one turn. The stream had no socket yet, so its data was dropped.

**Fix.** A client keeps a confirmed stream that was reset until it is attached and the application's system
has all that came, or has taken nothing for 2 s. A splice waits likewise, since a reset discards what the
kernel has not sent.

**Considered, and wrong guesses.** If a Fin came before the Reset, the application still gets only the reset.
An end of file would tell one that has finished sending that its upload arrived.

**Cost.** A stalled reader is reset up to 2 s later.

**Test.** `test_local_ports.py::test_an_answer_that_a_reset_follows_is_delivered` and
`SlowReader.*`.
