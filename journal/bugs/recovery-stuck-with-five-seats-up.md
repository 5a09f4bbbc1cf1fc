# After a recovery that leaves out a replacement, an arc can stop with all five seats up

**Found by** a model tester who tried the fixes.

**How it showed.** A seat was replaced on a branch that the recovery left out, and two others were restarted in order while the roster
stood. All five were then up with whole disks, but none became sure, and fetches failed.

**Cause.** The [rule for old disks](known-a6-recovery-drops-descriptors.md) wants k seats that have not stopped since they were sure, or
all n. A seat that is known to have been replaced counts for neither, so all n can never be read.

**Still open.** No fix has been tried. Reading all but the replaced seat is not safe: the newcomer and two others may have taken the last
acknowledgement, and those two may have come back from old copies. When the rule came in,
`Outages.AFetchFailsIfARecoveryLeavesOutAReplacementAndTheHoldersAreDown` was changed from power cuts to crashes of the process, which hid this case.

**Test.** `Outages.AFetchCanFailAfterARecoveryIfAReplacementIsLeftOutAndTwoLostPower`, which is expected to fail.
