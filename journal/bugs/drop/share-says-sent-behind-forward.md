# `share` said "sent" while a forward still held the file's end

**Found by** a model tester for clients.

**How it showed.** A visitor behind `connect --listen` ended its own direction after the request, read nothing and left.
The log said "sent", and gave no warning. The visitor itself is never told that a cut download is whole.

**Cause.** The client gave its receipt once the forward had read the bytes, and the forward reads up to 320 KiB ahead.

**Fix.** The client passes the question on through the door, and the forward answers it once its application has every byte.

**Considered.** The forward could leave the end mark unread instead. But once both directions of a socket have ended, the kernel no longer shows what is unread.

**Cost.** A door is [framed both ways](../sandbox/run-exits-0-after-greeting.md).

**Test.** `test_share.py::test_a_file_is_not_called_sent_while_a_forward_holds_it`.
