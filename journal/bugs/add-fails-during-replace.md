# `service add` failed during a restart

**Found by** a model tester.

**How it showed.** 15 of 24 commands exited 1 with `being_replaced`.

**Cause.** It keeps its connection for `--ephemeral`, and so did not use the function that asks again.

**Fix.** That function can now keep the connection.

**Test.** `test_add_waits_for_a_replacement_to_end`.
