# A network filled again when rationing ended

**Found by** a model developer, in `stays-overloaded`.

**How it showed.** From 30 s after the surge, 90 to 98% of visits were served on most seeds, for as long as the run lasted.

**Cause.** Rationing ended 15 s after the median middle was calm. Clients then rebuilt stems and hedged, 100 to 230 times a second, and a third of the middles filled again. That is too few for any guard to ration.

**Fix.** After a long shortage the least lottery, and so the ban on hedges and stock, lasts about as long again, up to 6 minutes. Each guard draws its own end. [The numbers](../../lasting-overload.md).

**What failed on the way.** At first the whole rationing lingered. A model tester showed that a stopped service was then `overloaded` for minutes, since clients took any lottery for a lack of room. Now the price and the polls end as before, only a `least_luck` above 1 says that there is no room, and earlier releases are not told of the rest.

**Cost.** For that time visits ask first, build their own stems and are not hedged, and no client leaves that guard for lateness. Contention at a guard of 0.5.0, which states 1, no longer makes a visit `overloaded` by itself.

**Tests.** `AdmissionControlTest.AfterALongSurgeItDoesSoForMinutesButNotForGood`, and `PassesTest.TheLeastLotteryIsNoWordOfAnOverload`.
