# A failed replacement kept the old settings from starting

**Found by** a model tester.

**How it showed.** After `--replace` with a proxy that did not work, the host's next start without it was refused.

**Cause.** The new process noted its route as it started.

**Fix.** It checks the route as it starts, and notes it only just before it tells the old process to leave.

**Rejected.** The old process could put the note back, but not if both die.

**Test.** `test_a_failed_replacement_leaves_the_route_as_it_was`.
