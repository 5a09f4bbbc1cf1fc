# Commands exited 0 with their output lost

**Found by** the model tester for operators.

**How it showed.** `authority init`, `network create` and `network fallbacks` wrote to a full disk, and exited
0 with an empty file.

**Cause.** `print_line` ignored errors, for the sake of daemons, which no longer use it.

**Fix.** It throws, so every command exits 1 and names the cause.

**Cost.** None.

**Test.** `test_commands.py::test_output_that_is_lost_fails_the_command`.
