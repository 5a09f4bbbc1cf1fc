# Five waits behind a full guard had no good end

**Found by** a model's review of the code. Each test showed its case, and none was seen on real processes.

| Cause | Fix | Test |
|---|---|---|
| A circuit that a late guard refused slept five times, for 21 to 42 s in all | It makes no try after 8 s, and closes then | `RefusalTest.ACircuitThatALateGuardRefuses…` |
| Only refusals of stems in stock made a visit `overloaded` | The guard's trunk remembers any refusal by the guard, or its word of a wait of a second | `RefusalTest.OnlyAGuardsOwnRefusal…`, for refusals only |
| A pool that had never worked rested for up to 5 minutes, and its node was not ready meanwhile | It rests for 2 to 8 s | `SparingPool.ThatHasNeverWorked…` |
| A visit waited for a pass on a trunk that it did not own. If that retired, nothing woke the visit | It holds the trunk | `VisitAdmission.AVisitBeginsThough…` |
| With 16 echoes owed, `BeginVisit` was dropped, and the visit began unchecked | It waits for its terms | `VisitAdmission.AVisitWhoseQuestion…` |

The review also noted that an older echo lifts the hold on forks. That stays: any echo has terms as new as those that a visit may go by.

**Cost.** A visit whose guard has just refused a fork now ends at 7.9 s, where it might have been served later. New clients ask a refusing guard more often.
