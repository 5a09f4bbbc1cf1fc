# A connection that joined a failing visit waited over 15 s for its error

**Found by** the model tester for the core.

**How it showed.** On a slow line, 3 to 5 of 70 overlapping connections to a frozen host failed after 15.4 to 16.8 s.

**Cause.** Since [joined-stale-verdict](joined-stale-verdict.md), a visit's error spares the connections that are newer than its evidence. They then
waited for a whole new visit, whose 14 s counted from its own start.

**Fix.** Each connection keeps its own time. From 14.25 s it gets `timeout` if its visit has found no point that leads to the service. The longest of the 70 is now 14.3 s.

**Cost.** None.

**Test.** `test_verdicts.py::test_a_connection_that_outlasts_the_visit_it_joined_keeps_its_own_time`.
