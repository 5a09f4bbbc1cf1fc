# `share` says "sent" for a small file that its visitor never reads

**Found by** a model tester. It is open, and no fix is possible under the privacy rules.

**How it shows.** A visitor asks for a small file, ends its own direction, and reads nothing. The file fits in its socket, the stream ends cleanly, and the log says "sent".

**Cause.** A client confirms that bytes have reached its application's socket, and never that they were read: `Splice::Confirms::kArrival`. When a program reads would tell a service about its visitor, and whether a client can see that would tell how its machine is set up.

**Why it stays.** The two tests below take the same steps: request, half-close, no read. One needs the log to say "sent" before any read, as its proof that the host has heard all that it ever will. The other needs it not to.
So the host gets the same cells from a visitor who will read as from one who never does, and no rule of `share` can tell them apart.

| Way | Outcome |
|---|---|
| The client confirms reading | Every service can time its visitors' reads. Privacy comes first |
| No "sent" for a visitor who ended its direction early | It is withheld from those who do read. The HTTP proxy ends a kept connection's stream on arrival too, so browsers would have the fault all the same |
| Another word | The log would know no more |

A visitor who closes with bytes unread, and had not ended its direction, resets the stream, and that is logged as cut.

**Test.** `test_open_downloads.py::test_share_does_not_call_a_file_sent_that_was_never_read` is expected to fail, and `test_endings.py::test_a_service_does_not_see_when_its_visitor_reads` passes.
