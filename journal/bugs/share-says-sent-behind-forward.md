# Open: `share` says "sent" while a forward still holds the file's end

**Found by** a model tester for clients.

**How it showed.** A visitor behind `connect --listen` ended its own direction after the request, read nothing and left.
The log said "sent", and gave no warning. The visitor itself is never told that a cut download is whole.

**Cause.** The client gives its receipt once the forward has read the bytes, and the forward reads up to 320 KiB ahead.

**Fix.** Not attempted. The forward would have to leave the stream's end mark unread until its application has the rest.

**Test.** `test_share.py::test_a_file_is_not_called_sent_while_a_forward_holds_it`, which is expected to fail.
