# With one seat full and two dead, an arc acknowledged nothing

**Found by** the model tester who followed leads in the core.

**How it showed.** A seat at its storage limit refused a new service and was marked behind. Two others crashed, and
a service that the full seat held was not acknowledged for 83 s.

**Cause.** A seat without room never asked to rejoin, and marks need k complete seats.

**Fix.** It asks when fewer than k complete seats are up. Catching up ignores the limit, so it becomes complete, and
the dead are marked and replaced.

**Cost.** The full seat may pass its limit by what it copies. A service that is new to it waits for the
replacements.

**Test.** `Directory.AFullSeatRejoins*`.
