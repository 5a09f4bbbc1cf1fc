# Open: seats that come back from old copies give an old revision

**Found by** a model's reading of the design (a7).

**How it showed.** All five seats were restored from copies made before the last publish. A fetch gave the
revision before it.

**Cause.** A seat cannot tell an old copy of its disk from one that only lost power, and k complete disks are
enough to catch up.

**Fix.** Not attempted. Something outside the seats would have to remember each write, and the roster cannot
take one entry for each publish. Restoring only `keys/` is safe, since an empty disk is known to be empty.

**Cost.** None.

**Test.** `test_seats.py::test_seats_that_all_come_back_from_old_copies_give_no_old_revision`, which is
expected to fail.
