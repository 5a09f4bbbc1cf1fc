# Full seats that restart lose their notices

**Found by** a model tester, on real processes.

**How it showed.** A fetch gave a dead run's unacknowledged revision, and told seats whose disks were full. They restarted. The client then gave that revision for longer than the 30 minutes that the known issue named.

**Cause.** A full seat keeps a [notice](known-a34.md#fetches) only in memory. Once the revision's holder is gone too, no audit shows it to the host, and the client may not go back.

**Fix.** Once `fixes2` has started, a restarted host [begins above](../../skipped-counts.md) anything that its last run can have made, and needs no notice.

**Why notices could not mend it.** A label has no room for a signed descriptor. A fetch that counted only stored notices would fail or wait beside three full seats, where it is owed.

**What was tried.** A client kept the bytes of what it gave, and sent the notice again when a quorum showed less ([the patch](restart-of-full-seats-loses-notices.patch)). In the test's story, with one more fetch, the host passed the revision at its second audit, within 45 minutes.
It was not kept. That fetch and all until then still give the revision. And only this client has those bytes, so each notice tells the seats that two fetches are one client's. A hostile service could give each client a revision of its own for that purpose.

**Test.** `SkippedCounts.AHostPassesWhatAFetchHasGivenThoughEveryNoticeIsLost`.
