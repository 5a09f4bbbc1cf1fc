# `service add` failed during a restart

**Found by** a model tester.

**How it showed.** 15 of 24 commands exited 1 with `being_replaced`.

**Cause.** It keeps its connection for `--ephemeral`, and so did not use the function that asks again.

**Fix.** That function can now keep the connection.

**Still open.** A model tester got "no daemon is running" from 1 of 368 commands during restarts. The new process removes the control socket a moment before it opens its own. Untried: open it under another name, and rename it.

**Test.** `test_add_waits_for_a_replacement_to_end`.
