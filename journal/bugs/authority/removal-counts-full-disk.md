# A removal was carried that left no quorum

**Found by** the model tester for operators.

**How it showed.** With one of four disks full, a working authority was voted out, and the roster stopped.

**Cause.** As in [restart-safe-lie](../daemon/restart-safe-lie.md).

**Fix.** The same. The vote is held, and carries by itself once the disk has room.

**Cost.** None more.

**Test.** `test_council.py::test_an_authority_with_a_full_disk_is_not_counted_as_voting`.
