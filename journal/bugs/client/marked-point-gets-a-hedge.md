# A point that was marked as late still got introductions

**Found by** a model, from a failing test.

**How it showed.** On about one seed in six, a client sent a hello to a marked point. We had put that down to the mark's settling.

**Cause.** The client had known of the mark for 7 to 22 s in the three cases that we traced. A late signal starts two hedges, and a service has three points, so the one that is tried last always got the second.

**Fix.** A marked point gets a hedge for a signal only if no other try is under way.

**Cost.** Such a visit has one hedge in place of two, until that is overdue.

**Tests.** `VisitTest.AMarkedPointIsSparedAHedgeThatAnotherHasTaken`. `LateMarks.NoVisitCrossesAMarkedPointInAnyRole` no longer waits 7 s before its visits, and passed on 24 seeds of 24. It replaces the expected failure, which had that timing.
