# A `restart` that failed revoked clients

**Found by** a model tester.

**How it showed.** Its file had lost `clients` and named a dead backend. The old process went on, and refused its client.

**Cause.** The new process revoked as it started, and its knock told the old one.

**Fix.** A replacement admits the clients of the stored record, and applies its own lists only once it has taken the host's place.

**Test.** `ClientModel.TheLastConfirmedWordForEachClientStands`, and `test_a_restart_that_fails_revokes_nobody`, which fails with 0.4.0.
