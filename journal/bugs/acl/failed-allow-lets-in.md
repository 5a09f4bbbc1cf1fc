# An `allow` that failed took effect at the next reload

**Found by** the model tester for privacy.

**How it showed.** The sync of `keys/` failed after the rename. `allow` failed, `revoke` knew no such client,
and a reload let the client in.

**Cause.** A failed write was taken to have changed nothing. The client was also in memory during the write,
so any other change applied or stored it.

**Fix.** `Guests` keeps a joining client apart until the write has succeeded. After a failure, or 25 s of a
hung disk, it writes the list without that client before it answers, and goes on until that works.

**Cost.** None.

**Test.** `test_client_lists.py::test_an_allow_that_fails_after_its_rename_lets_nobody_in`.
