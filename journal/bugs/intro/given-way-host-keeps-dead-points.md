# A host that had given way replaced no dead point

**Found by** the model tester for the core.

**How it showed.** A stream was open on a host that gave way. Its three points left one by one. At the next broken path the stream was reset.

**Cause.** Its points were frozen, since no descriptor could name a new one. But WayBack tells each session of them.

**Fix.** It replaces a point that is marked down, or that fails while another works. When all fail at once the sessions may have lost their paths too,
and could not hear of new points, so it dials the old ones until they are marked down.

**Cost.** It caused [another bug](frozen-host-drops-known-points.md), since fixed.

**Test.** `PointSetTest.AFrozenSetReplacesPointsThatDieOneByOne` and `PointSetTest.AFrozenSetKeepsPointsThatAllFailAtOnce`.
