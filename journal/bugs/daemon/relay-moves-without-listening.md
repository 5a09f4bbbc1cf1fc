# A relay moved without listening

**Found by** a model tester.

**How it showed.** A relay with only `--listen NAME:PORT` was unreachable once the name moved.

**Cause.** It changed only the address that it advertised.

**Fix.** It listens at the new address first. If it cannot, it warns, keeps the old one, and tries again at the next lookup.

**Cost.** An open file for each former address, until it restarts.

**Test.** `test_operators.py::test_a_relay_listens_where_its_name_has_moved`
