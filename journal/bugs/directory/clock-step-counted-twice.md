# A step of the clocks made healthy seats catch up

**Found by** a sanitized run, in which `test_seats.py::test_a_replaced_seat_that_returns_stands_in_for_one_that_lets_nobody_copy_it`
never got a quorum. With ten copies on four cores it failed 25 times of 80.

**Cause.** Each process notices the step up to 2 s late. A relay that got an entry of the new time first added the step to that time, ran a minute ahead,
and began a new incarnation when the next entry set it back. With two seats dead and one that withholds, it could not catch up.

**What was tried.** The harness paused the authorities during a step. That hid the fault from the tests, and is undone.

**Fix.** A relay that is set back keeps its incarnation and its seats. The new one dated from when a relay's own time erased descriptors. Now only signed time does,
so a relay that ran ahead has at worst been absent.

**Test.** That one, and the test of a day's jump in `test_time.py`, which used to demand the new incarnation and now fails with it.
