# A test's step of the clocks made healthy seats catch up

**Found by** a sanitized run, in which `test_seats.py::test_a_replaced_seat_that_returns_stands_in_for_one_that_lets_nobody_copy_it`
never got a quorum. With ten copies on four cores it failed 25 times of 80.

**Cause.** The harness's. Our first guess was that some founders had never been sure. The logs showed that they had been, and were then "set back".
Each process notices the step up to 2 s late. A relay that got an entry of the new time first added the step to that time, ran a minute ahead,
and began a new incarnation at the next entry. With two seats dead and one that withholds, it could not catch up. The test had not asked for that fault.

**Fix.** The authorities are paused until every relay has stepped. The test and its limits are the same, and it then passed 30 times of 30 under that load.

**Cost.** A second for each step.

**Left.** Only signed time now erases descriptors, so by our reading a relay that is set back need not catch up at all.
