# A take-over during a client's outage reset its streams

**Found by** the model tester for the core.

**How it showed.** A client's line was out for 15 s, in which its host gave way to another. All its streams were reset, though the first host kept them.

**Cause.** WayBack had not reached the client. Its resume went to the successor, whose "no such session" it took for a restart.

**Fix.** If the host that refuses has a higher rank, the client makes one visit by the descriptor that it last met its own host by. Calls that wait go to a new
session at once, so none is tied to a dead host.

**Cost.** If the first host is dead, its streams are reset one failed visit later. That visit also fails if the host has replaced all its points since the client last met it.

**Test.** `test_winding_down.py::test_a_stream_outlives_a_take_over_that_its_client_was_not_told_of`.
