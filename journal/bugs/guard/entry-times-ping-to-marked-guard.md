# One colour's guard could time pings to a marked guard of the other

**Found by** a model tester, by reading.

**How it showed.** In a test, each roster entry was followed at once by a ping to a guard that was marked down. The guard that brought the entries could so signal to it.

**Cause.** The roster prompted those pings, so that no visitor could.

**Fix.** Each marked guard with a link has a timer of its own, with random gaps.

**Cost.** A dead link is found up to 8 s later.

**Left.** The entry that brings the mark itself still ends that guard's use, whoever brings it. That is once for each mark.

**Test.** `ColoursTest.AnEntryFromOneColourTimesNoPingToAMarkedGuardOfTheOther`.
