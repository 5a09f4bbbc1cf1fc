# A relay behind a forwarded port moves without listening

**Found by** a model tester.

**How it shows.** A relay with `--listen NAME:9001 --advertise NAME:443` cannot be reached once the name has moved, and its `status` says so: two runs of two. With the same port in both it stays healthy.

**Cause.** [The earlier fix](relay-moves-without-listening.md) moved the listener only if the two settings had the same text, port included. See `run_relay`.

**Fix.** It compares the names alone, and moves each such listener with its own port.

**Test.** `test_operators.py::test_a_relay_that_advertises_another_port_listens_where_its_name_has_moved` failed without the fix.
