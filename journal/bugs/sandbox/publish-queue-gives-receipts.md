# Messages that a published server never read were confirmed

**Found by** a model tester for clients.

**How it showed.** Thirty senders under `run` wrote to a busy server behind `run --publish`, which then stopped. All exited 0, and 24 messages were lost.

**Cause.** After 2 s a host [passes on the end](../session/end-held-for-unread-bytes.md) with bytes unread, and over TCP it then stopped looking at them.
Any backend that slow got a receipt. And a published port read its host's bytes at once, which earned one too. `connect` also waits for the
service's end, and so did not show either.

**Fix.** A socket that was ended early goes on waiting for its reader, and a reset then means a loss. A published port leaves the last
byte unread until its program has read everything.

**Considered.** Leaving all bytes unread until then would move an upload 64 KiB at a time.

**Cost.** With a byte left the socket is always readable, so the port looks for more by a timer: after 1 ms, and every 250 ms at worst, while its
program has not read what came before.

**Test.** `test_run_waiting.py::test_a_receipt_waits_for_a_backend_that_has_been_given_the_end` and
`test_run_gets_no_receipt_until_a_published_server_has_read`.
