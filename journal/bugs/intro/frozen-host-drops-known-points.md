# A draining host dropped every point that a cut-off client knew

**Found by** the model tester for clients.

**How it showed.** A host drained. Its client was cut off for 10 s, in which the relays of its three points restarted in turn. The streams hung, and were reset at 45 s.

**Cause.** Since [an earlier fix](given-way-host-keeps-dead-points.md), a frozen set replaced a failing point while any other worked, even one that no session had heard of.

**Fix.** A frozen set retires a point that it replaces, and goes on dialling it, without waiting for a leisurely turn.

**Cost.** A dead relay is dialled for 10 minutes, with pauses that grow to 30 s. At most 7 retired points are kept, or 4 for a private service.

**Test.** `PointSetTest.AFrozenSetReturnsToPointsThatItHasReplaced`.
