# `restart` on a read-only disk ended both processes

**Found by** a model tester.

**How it showed.** The command exited 0, and the host was gone.

**Cause.** The new process made its control socket only after the old one had left.

**Fix.** [Making it comes first](replacement-waits-for-ever.md), so that failure fails the restart.

**Test.** `test_replace.py::test_one_that_cannot_open_its_control_socket_leaves_the_old_one`.
