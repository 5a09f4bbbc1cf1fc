# A network filled again when rationing ended

**Found by** a model developer, in `stays-overloaded`.

**How it showed.** From 30 s after the surge, 90 to 98% of visits were served on most seeds, for as long as the run lasted.

**Cause.** Rationing ended 15 s after the median middle was calm. Clients then rebuilt stems and hedged, 100 to 230 times a second, and a third of the middles filled again. That is too few for any guard to ration.

**Fix.** After a long shortage the least lottery, and so the ban on hedges and stock, lasts about as long again, up to 6 minutes. Each guard draws its own end. [The numbers](../../lasting-overload.md).

**Cost.** For that time visits pay the price, ask first and build their own stems, and nobody leaves that guard for lateness.

**Test.** `AdmissionControlTest.AfterALongSurgeItDoesSoForMinutesButNotForGood`.
