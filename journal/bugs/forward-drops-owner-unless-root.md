# An ordinary user's forward still loses a message from a caller that has closed

**Open.**

**Found by** a model tester who tried the fixes.

**How it showed.** On Linux 7.3, a forward that an ordinary user ran for a private service lost its owner's message
if the sender closed before the forward accepted. A stall of 0.1 s was enough, and the sender exited with 0. Root's
forward lost none.

**Cause.** The fix for [forward-drops-owner](forward-drops-owner.md) holds back the caller's FIN with a socket
filter. That kernel refuses `SO_ATTACH_FILTER` on a TCP socket to a user without privilege. The fix's test ran the
forward as root.

**Considered.** Taking an unknown caller for the owner would give the owner's keys to every local user.

**Test.** `test_local_users.py::test_a_forward_knows_who_closed_where_the_kernel_does_not_say`, an expected failure.
