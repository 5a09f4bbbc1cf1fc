# A host takes a lasting delay for its guard's distance

**Found by** a model tester, in the simulation.

**How it shows.** 300 ms are added at a host's first guard, for good. A host in use leaves it in 3 s, goes back after 81 s, and then stays. One that was idle for the first five minutes never leaves.

**Cause.** `MinRtt` takes six like samples over 30 s for a longer route, and lateness counts from that round trip. A host's heartbeat supplies the samples. A client has too few, and left in both cases.

**Open.** A route that really is longer must not pass for a queue, and a guard is never preferred for being near. A full queue that holds steady looks the same.

**Test.** Expected to fail: `SlowPaths.AHostCanTakeALastingDelayForItsGuardsDistance`.
