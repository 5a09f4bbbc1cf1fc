# `recovery sign` failed, though it had signed

**Found by** a model tester for disks and upgrades.

**How it showed.** With its file on a read-only or full stick it exited 1, and the roster had been recovered.

**Cause.** The daemon was asked first, and the file written afterwards.

**Fix.** The file is first written back as it is, so such a medium fails before anything is signed.

**Limit.** A medium that fails between the two writes still gives an error after the signing. `network status` shows the epoch.

**Test.** `test_failed_writes.py::test_a_recovery_is_not_signed_if_its_file_cannot_be_written`.
