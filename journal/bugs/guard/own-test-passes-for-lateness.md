# A test of a guard's room could move its host

**Found by** a model, when a quicker move failed `EarlierLoad.ARampDoesNotMoveAHostMinutesAfterItsGuardsLineHasShrunk` on its first seed. At 978b29b6 that test fails on 1 seed of 12.

**How it showed.** Visitors' downloads grew slowly, and the host left its guard.

**Cause.** A growing load makes a host test its guard at four times that load. On a guard with less room, the last burst left a queue for about 2 s. A test's cells count in no link's load, so the lateness passed for the guard's own.

**Fix.** A guard's lateness counts for nothing while it is being tested, or for 2 s after it has failed.

**Cost.** A guard that is starved just then is left up to 2 s later.

**Test.** The same, which passes on 20 seeds.
