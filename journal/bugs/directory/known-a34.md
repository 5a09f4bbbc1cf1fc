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

If the quorum has no descriptor at all, a fetch says `no_quorum`. It used to give what it remembered, which hid a loss from whoever was checking for one.

**Cost.** A repeated lookup verifies the cached descriptor's signatures again.

**Test.** `test_seats.py::test_a_visitor_gets_past_a_revision_that_was_never_acknowledged`,
`VisitTest.ACachedRevisionThatLeadsNowhere*`, `Lookup.AFetchDoesNotGiveWhatItRemembers*`.
`VisitTest.ALowerRevisionIsNeverUsed` demanded the bug, and is replaced by
`VisitTest.WithNoQuorumALowerRevisionIsNotUsed*`.

## Fetches

**How it showed.** That client's `fetch` went on giving revision 32. It may not give less than before, and may not fail while revision 4 is owed.

**Cause.** The fetch had given a revision that no write quorum was bound to meet, so the host could be acknowledged below it.

**Fix.** A fetch first tells a read quorum of what it is about to give, as a reader of a quorum register writes back. The seats keep that as a [notice](../../../docs/protocol/directory.md#notices), which they show only to hosts.

| Other cure | Why not |
|---|---|
| Tell silent seats too | Built. After a restart of all relays at 1,000 packets a second, two seeds of ten failed an owed fetch. Telling those that answer late failed one of six |
| Forget the floor | A running client would go back |
| Write it back as a Put | Every visitor would get a dead host's points. Seats refuse twins, and full ones ask tolls |
| A restarted host skips 1,000 counts | It passes another host's descriptor unseen, and a second restart meets the same fault |
| Give the lowest revision that a read quorum allows | With two seats silent, one seat's word must still be taken |

**Cost.** One more round trip for a fetch whose first five seats disagree, as during a publish. If one of those five then falls silent, the fetch takes its whole 25 s, unless [another shows the same](fetch-ignores-late-answers.md). Up to 2 MB of a relay's memory and disk.

**Bounds.** A fetch whose 25 s end while it is telling gives its result anyway, since that is owed. Three of the seats that knew must not all lose the notice before the host returns: by lying, a lost disk, replacement, running 0.4.0, or a flood of 256 other notices.
A host that was acknowledged *before* the fetch, without ever hearing the one holder, passes the revision at an audit, and those are up to 30 minutes apart. Each asks one seat, which may not have been told: with the holder lost and the roster's seats unchanged, 13 of 40 simulated runs took longer, and the worst 77 minutes. No fetch can avoid that case,
since beside two silent seats it looks just like an acknowledged revision that two liars hide. Once `fixes2` has started, the host avoids it by [skipping counts](../../skipped-counts.md).

**Test.** `Unacknowledged.*` and `test_seats.py::test_a_host_passes_a_revision_that_was_fetched_but_never_acknowledged`. The first of those is the story that was expected to fail, and the last fails on 0.4.0.
