# A moved founder that was restored from `keys/` listened on its old port

**Found by** a model tester of the operator's tools, on 0.2.0.

**How it showed.** No relay could reach it, though it had the roster again.

**Cause.** It chose its ports once, at the start, when it had only `network.toml`.

**Fix.** With no `--listen`, it also listens wherever each new roster says that it does.

**Cost.** It keeps the old port open until it restarts.

**Test.** `test_lone_authority.py::test_a_lone_authority_moves_only_to_where_it_answers`.
