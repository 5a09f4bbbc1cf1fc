# A relay started with SIGCHLD ignored could not open its store

**Found by** the model tester for use in the field.

**How it showed.** It said that the process that checks the store had been killed.

**Cause.** An ignored signal survives `exec`, and `waitpid` then fails.

**Fix.** Every command sets it to its default, which also covers `run`'s and the transports' children.

**Cost.** None.

**Test.** `test_node_health.py::test_a_relay_started_with_sigchld_ignored_opens_its_store`.
