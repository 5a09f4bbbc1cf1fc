# `recovery sign` failed, though it had signed

**Found by** a model tester for disks and upgrades.

**How it showed.** With its file on a read-only or full stick it exited 1, and the roster had been recovered.

**Cause.** The daemon was asked first, and the file written afterwards.

**Fix.** The file is first written back as it is, so such a medium fails before anything is signed.
If a write fails after the signing, on that medium or in the state folder, the command says what holds. With the roster recovered it warns and exits 0, since nobody needs the file.
Otherwise it exits 1, and says that the authority has signed and that the file must be signed again, which is safe.

**Cost.** One more write.

**Test.** `test_failed_writes.py::test_a_recovery_is_not_signed_if_its_file_cannot_be_written`, `::test_a_signature_is_reported_though_its_file_then_fails`.
