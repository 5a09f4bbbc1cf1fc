# A new connection got an older visit's `offline`

**Found by** the model tester for busy networks.

**How it showed.** 3 of 60 connections, made after the host had printed its address, were told `offline`
within 0.15 s.

**Cause.** They joined a visit that was under way, and its verdict rested on answers up to 4 s old.

**Fix.** A visit dates the evidence for its failure. Only calls that were made before it get the error, and
the rest get a new visit. The same goes for a failed resume, and for a greeting that says that the port is
closed.

**Considered, and wrong guesses.** Giving late calls a new visit after `busy` too would double a crowd's load
on a service that has just asked for less.

**Cost.** A connection that joins a failing visit late waits for one more.

**Test.** `test_verdicts.py::test_a_connection_made_after_the_host_is_back_is_served`.
