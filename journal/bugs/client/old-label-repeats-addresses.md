# After a full disk, a lost count repeated made-up addresses

**Found by** a model tester, before any release had it.

**How it showed.** Long after a full disk, `address-numbers` was emptied. Of the next 1,100 addresses, 743 and 896 had been given before, for another service.

**Cause.** [The label that a full disk leaves](../sandbox/full-disk-stops-run.md) kept its old count for good, and a start that found only that went on from it. Release 0.5.0 did the same with the old file.

**Fix.** No copy of the count falls behind. A label, once there, is renamed with each write, before any of its numbers is given. A file that cannot be replaced is removed, so 0.5.0 starts at random.

**Cost.** Each write lists the state folder.

**Test.** `test_made_up_addresses.py::test_a_full_disk_leaves_no_old_count_to_go_back_to`, which failed without the fix.
