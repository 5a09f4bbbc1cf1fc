# A failed write at a bridge's start lost its transport's key

**Found by** a model tester for operators.

**How it showed.** After one write failed, or its writer was killed, `obfs4_state.json` was empty, and every later start failed.

**Cause.** obfs4proxy truncates and rewrites that file at each start, and was given the only copy.

**Fix.** Each start gets a fresh copy, in `keys/in-use/`. What differs once the program is ready is saved to `keys/transport/`
by sync and rename, before the line is printed.

**Cost.** What a transport stored only after it was ready was [at first not kept](transport-against-specification.md).

**Test.** `test_bridge_keys.py::test_a_transport_that_dies_as_it_rewrites_its_key_loses_nothing`.
