# `service add` failed during a restart

**Found by** a model tester.

**How it showed.** 15 of 24 commands exited 1 with `being_replaced`.

**Cause.** It keeps its connection for `--ephemeral`, and so did not use the function that asks again.

**Fix.** That function can now keep the connection.

**Later.** A model tester got "no daemon is running" from 1 of 368 commands during restarts. The new process removed the control socket a moment before it opened its own. It now opens that under another name, and renames it.
A command is also repeated if the old process closed its connection with the request unread.

**Test.** `test_add_waits_for_a_replacement_to_end`, `test_somebody_always_listens_*` and `test_a_command_is_repeated_only_if_*`.
