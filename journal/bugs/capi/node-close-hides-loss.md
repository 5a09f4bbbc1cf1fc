# `lh_node_close` succeeded though an ended stream was lost

**Found by** a model tester for clients.

**How it showed.** A program dialled, wrote, closed the stream and closed the node. Every call succeeded, though the node was asleep, or the backend was down or read nothing.

**Cause.** The node counted the streams that still waited for a receipt, so a loss that became known lowered the count.

**Fix.** Each closed stream gives its fate to the node, which keeps the worst. A loss that a call has reported is left out, or a program that had dialled again would fail at its end.
Python resets a failed stream at once, so it keeps its own list of those that had been given their end.

**Cost.** A service that runs for long gets `LH_RESET` at its close if any visitor ever left before an answer had arrived.

**Test.** `FailedStream.CountsAsLostOnlyIfItsApplicationHasNotHeardOfIt`, and `test_endings.py::test_every_interface_tells_what_became_of_a_message`.
The first fails with the fix undone, and the second on 0.4.0.
