# Full seats that restart lose their notices (open)

**Found by** a model tester, on real processes.

**How it showed.** A fetch gave a dead run's unacknowledged revision, and told seats whose disks were full. They restarted. The client then gave that revision for longer than the 30 minutes that the known issue named.

**Cause.** A full seat keeps a [notice](known-a34.md#fetches) only in memory. Once the revision's holder is gone too, no audit shows it to the host, and the client may not go back.

**Why it stays open.** No fix was built. A label has no room for a signed descriptor. A fetch that counted only stored notices would fail or wait beside three full seats, where it is owed.
One cure is untried: a client could keep the bytes of what it gave, and send the notice again when seats show less. That must not let seats link its fetches.
The known issue now gives the true bound.

**Test.** `Unacknowledged.OneCanOutlastTheAuditsIfFullSeatsRestart` is expected to fail.
