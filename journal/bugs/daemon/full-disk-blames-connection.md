# A client that could not store new guards blamed the connection

**Found by** a model tester for disks and upgrades.

**How it showed.** Its guards of a colour were barred while its disk was full. `status` said to check the machine's connection.

**Cause.** Guards that are not stored are rightly not used, but the failed write was reported only for a node's first guards.

**Fix.** It is reported whenever no guard of a colour answers.

**Cost.** With a failed write and a dead line at once, only the disk is named.

**Test.** `test_failed_writes.py::test_a_client_that_cannot_store_new_guards_names_its_disk`.
