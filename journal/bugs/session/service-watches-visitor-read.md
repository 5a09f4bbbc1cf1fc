# A service's flush waited for its visitor's program to read

**Found by** a model tester.

**How it showed.** A flush of 5 bytes took 12 s if the visitor read after 12 s, and `Node.close` called that answer lost. Two ends that each wrote, ended, flushed and then read waited for ever.

**Cause.** A client's splice waited for reading, as a host's does, and only then called the result unseen.

**Fix.** The side that faces a visitor confirms arrival, in the client and at every door.

**Cost.** `share` says "sent" for a file that lies whole in the socket of a visitor who has ended its request, and who may never read it. So it already did through `run`.

**Test.** `Streams.AServicesFlushDoesNotWaitForItsVisitorToRead` and `test_endings.py::test_a_service_does_not_see_when_its_visitor_reads`. Both failed without the fix.
For what is left, `test_open_downloads.py::test_share_does_not_call_a_file_sent_that_was_never_read` is expected to fail.
