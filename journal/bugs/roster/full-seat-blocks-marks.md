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

## Why its script could no longer fill the seat

The fault is the script's. It gives one seat 8 KiB, and that seat stops at 5,824 bytes, with 0.4.0 too. From five eighths on its toll has an effort of 11.
A host pays over 10 only if two directories ask it, or there is no quorum without the one that does. The other six seats are a write quorum, so nobody pays, and the seat never reaches its limit.

| A copy of the script, on real processes | Result |
|---|---|
| With 3 KiB, where no toll is over 10 | The seat says that it has reached its limit. After two others crash, the service is acknowledged within a second, in 3 runs of 3 |
| With 8 KiB, and a service that is new to the seat | After two others crash, its host pays, and is acknowledged within about a second. So it was in both runs in which the service fell on that seat |
