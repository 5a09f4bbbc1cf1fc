# `connect` inside `run` said that no client was running

**Found by** a model tester for clients.

**How it showed.** As `ssh`'s `ProxyCommand` inside `run`, it waited 30 s and then gave that error.

**Cause.** It reached the client's control socket, but the port that the client opened is outside the namespace.

**Fix.** It fails at once, names the cause, and says to connect directly.

**Cost.** None.

**Test.** `test_run.py::test_connect_inside_run_says_why_it_cannot_work`.
