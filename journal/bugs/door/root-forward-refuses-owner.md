# Root's forward refused the client's own user

**Found by** the model tester who followed up leads at the edge.

**How it showed.** Through a `connect --listen` that root ran, the client's own user got `key_missing`.

**Cause.** The forward compared its caller with its own user, and not with the client's.

**Fix.** The forward passes on the plain id, and the client compares it.

**Cost.** None.

**Test.** `test_local_users.py::test_roots_forward_serves_the_clients_own_user`.
