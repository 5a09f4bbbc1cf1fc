# A standby missed a revocation that was under four hours old

**Found by** a model tester.

**How it showed.** The standby was off during a `revoke`. The first host stopped just before the middle of a period, and the standby started five sixths of a period later. It served the client, and was healthy.

**Cause.** The revocation lay only in the descriptor, which expires an allowance after its period. The next period's is published up to a few minutes before that begins, so the true bound was 37.5 minutes.

**Fix.** The host leaves a [note](../../revocation-notes.md) for the next period, which a starting host reads first.

**Tests.** `At/RevocationNotesTest.*`, at five moments of a period, and `Rules.ARingIsKeptForAPeriodAfterTheNextWasAnnouncedIfEveryReportSaysSo`.
