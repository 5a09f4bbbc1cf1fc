# `network status` aborted beside an authority of 0.1.0

**Found by** a model tester for operators.

**How it showed.** After an upgrade of the package, and before the restart, the command died of SIGABRT.

**Cause.** It looked up fields that 0.1.0 does not send, in a way that asserts.

**Fix.** It exits 1, and says that `--json` shows the answer.

**Cost.** None.

**Test.** `test_commands.py::test_a_status_of_another_release_is_no_crash`.
