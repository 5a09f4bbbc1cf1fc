# Revisions began again after a recovery entry set time back

**Found by** a model tester of the core.

**How it showed.** Revision 6 was acknowledged. A quorum's clocks ran six hours ahead, a recovery entry brought the
period back, and a fetch gave revision 1.

**Cause.** Host and seats had erased the period, and the new ring had nothing with which to outbid the host.

**Fix.** On a ring that is drawn again, revisions begin above the epoch's first height. That needs no memory, so it
holds for a host that restarted too. A fetch takes no lower one there, which also shuts out a replayed descriptor of
the lost ring.

**Cost.** Revisions in those periods are above 10^12.

**Test.** `Outages.ARingThatIsDrawnAgainGivesNoOldRevision`,
`test_recovery.py::test_a_recovery_entry_brings_back_time_that_a_quorum_ran_ahead`.

**The first fix** covered only the periods that were due at the recovery. A model tester who tried it showed the same fall in the later
ones that the wrong clock had visited. So every ring of a later epoch has the base: `Outages.RevisionsOnALaterEpochsRings*`.
