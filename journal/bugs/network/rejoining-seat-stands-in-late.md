# A publish took over 10 s when a seat that was behind had to stand in

**Found by** the directory's simulation, once it demanded an acknowledgement in every schedule.

**How it showed.** In 10 of 8,000 schedules a healthy seat was waiting out its pause before rejoining, and k−1 others fell silent. No acknowledgement came in 10 s.

**Cause.** The seat rejoins when the others are marked down, after 6.5 s. The host then gave those 4 s more, or had asked for forwarding just before the seat was complete, and waited 4 s to ask again.

**Fix.** It does not wait for seats that the roster has down, and asks again when a seat becomes complete.

**The simulation's excuses.** It killed no seat unless all were complete, which hid this. It demanded nothing within 15 s of a rollover, from an arc whose complete disks were all
empty, or from one with fewer than k proven seats. The first two excuses are gone. In the other two cases the next ring must now acknowledge. No rule
can do better there: [seats that crash and move](../directory/moved-seats-never-acknowledge.md) may still be running, and empty disks cannot say which revision to exceed.

**Cost.** None.

**Test.** `Outages.ASeatThatWaitsToRejoinStandsInWithinTenSeconds`, `Simulation.Keeps*`.
