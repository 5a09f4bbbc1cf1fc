# `run` swallowed a SIGINT that was sent to it

**Found by** a model tester for clients.

**How it showed.** `kill -INT` did nothing to a `run` that was in a terminal's foreground.

**Cause.** A terminal signals the program too, so `run` passed on no SIGINT or SIGQUIT while it was in the
foreground, whoever had sent it.

**Fix.** It holds back only a signal that came from the kernel, and only if the program is still in its process
group. So Ctrl-C now also reaches a server that has made a session of its own.

**Cost.** A signal that a process sends to the whole group reaches the program twice.

**Test.** `test_run_hides_machine.py::test_an_interrupt_reaches_the_program_once`.
