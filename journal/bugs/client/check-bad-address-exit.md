# `check` and `fetch` exited 1 for a bad address

**Found by** the model tester for connectors.

**How it showed.** A script could not tell a mistyped address from a service that was down.

**Cause.** Of a daemon's answers, only `usage` gave status 2.

**Fix.** `bad_address` does too.

**Cost.** None.

**Test.** `test_connect.py::test_mistakes_get_one_line`.
