# A crowd can have an overrated guard marked down

**Found by** a model, in the simulation.

**How it shows.** A host's second guard is dead, and its first carries an eighth of its weight. Downloads grow by degrees until they ask for more than that. In 7 runs of 16 the host then goes to its third guard.

**Cause.** Not lateness: the host's load excused that every time. The full line drops the authority's probes, so the roster marks the guard down. With the authority frozen, the host stayed in all of 20 runs.

**Open.** A host could stay with a marked guard that it still hears. But the mark has by then named that guard to the visitor, who can flood it without the host's help, and other relays give up their links to it. The cure is a weight that the guard can carry.

**Test.** Expected to fail: `OverratedGuard.ACrowdCanHaveItMarkedDownAndSoMoveItsHost`.
