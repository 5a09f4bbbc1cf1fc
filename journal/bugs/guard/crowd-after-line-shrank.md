# A crowd moved a host whose guard's line had shrunk

**Found by** a model, in the simulation.

**How it showed.** A guard's line shrinks to one that a light load does not notice. At any later time a crowd fills it, and the host moves to its second guard.

**Cause.** The room that a test had shown was kept for the life of the link. And the load was judged by its present rate, which is low once a full line drops packets.

**Fix.** Room fades, to a third in a minute, and a busy link is tested again. The load is judged by its peak, against what was carried in the last 15 s or so of prompt answers. [The entry](../../starved-guards.md#the-two-leaks) has the counts.

**Cost.** A link that carries over 33 cells a second gets a burst of echoes every 17 s to 2 minutes. Each is about 1.6 s of its load.

**Open.** It still works for a crowd that comes within about 20 s of a load as large. To the host that is a guard which was starved under a load that it had just carried.

**Tests.** `EarlierLoad.ACrowdDoesNotMoveAHostHalfAMinuteAfterItsGuardsLineHasShrunk` and `ARampDoesNotMoveAHostMinutesAfterItsGuardsLineHasShrunk`. Expected to fail: `ACrowdCanMoveAHostJustAfterItsGuardsLineHasShrunk`.
