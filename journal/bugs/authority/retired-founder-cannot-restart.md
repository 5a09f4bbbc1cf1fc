# A retired founder could not restart

**Found by** the model tester for operators.

**How it showed.** It exited 2, asking for `--listen`, and new nodes, which know only the founders, found no
roster.

**Cause.** It looked for its card in the present roster alone.

**Fix.** It falls back to its card in `network.toml`.

**Cost.** None.

**Test.** `test_council.py::test_a_retired_founder_restarts_and_lets_new_nodes_in`.
