# A visitor held to a revision that was never acknowledged

**Found by** a reading of release 0.1.0, and shown on real processes by the model tester for the directory.

**How it showed.** One seat took revisions up to 32 while the others could not write. A client cached the last. That
seat was lost, and the restarted host was acknowledged at revision 4. The client called it `offline` for the rest of
the period.

**Cause.** A visit took its cache as a floor, in the lookup and again in `Visit::adopt`. But revisions rise only
among descriptors that were acknowledged.

**Fix.** A visit's lookup has no floor. When it ends with a quorum, its descriptor replaces the cached one and the
one in use, even if it is lower or a twin. Without a quorum a lower one is used once every point of the higher is
down.

**What was tried.** Taking any lower hint at once would be simpler. It would let one stale or hostile seat cancel
attempts at points that work.

**What is left.** `fetch` keeps its floor, so that client's fetch still gives revision 32: it may not give less than
before, and may not fail while revision 4 is owed. One thing did change. If the quorum has no descriptor at all, the
fetch now says `no_quorum`. It used to give what it remembered, which hid a loss from whoever was checking for one.

**Cost.** A repeated lookup verifies the cached descriptor's signatures again.

**Test.** `test_seats.py::test_a_visitor_gets_past_a_revision_that_was_never_acknowledged`,
`VisitTest.ACachedRevisionThatLeadsNowhere*`, `Lookup.AFetchDoesNotGiveWhatItRemembers*`.
`VisitTest.ALowerRevisionIsNeverUsed` demanded the bug, and is replaced by
`VisitTest.WithNoQuorumALowerRevisionIsNotUsed*`.
Expected to fail: `Lookup.AFetchCanKeepGivingARevisionThatWasNeverAcknowledged`.

**In 0.4.0.** It is the same with [quorums that share k seats](../wider-quorums.md), and breaks no promise. A cure would have each fetch write what it returns back to a quorum, so that
fetches would fail at full seats and pay tolls.
