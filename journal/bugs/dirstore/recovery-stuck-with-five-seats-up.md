# After a recovery that leaves out a replacement, an arc can stop with all five seats up

**Found by** a model tester who tried the fixes.

**How it showed.** A seat was replaced on a branch that the recovery left out, and two others were restarted in order while the roster
stood. All five were then up with whole disks, but none became sure, and fetches failed.

**Cause.** The [rule for old disks](known-a6-recovery-drops-descriptors.md) wants k seats that have not stopped since they were sure, or
all n. A seat that is known to have been replaced counts for neither, so all n can never be read.

**Fix.** A disk now names the replacement, and the seat reads that relay too, and any that it names in turn. Take the first newcomer that was proven and
is not among those. The k seats that answered it are all among them, and one has lost nothing, so it would have been named. So the
last complete seats of every branch have all been read, and have all left the old epoch. This needs each of the n seats to have
its holder from where the branches parted, or one that has caught up since. The proof [once assumed that](replaced-after-recovery-old-fetch.md), and the rule now demands it.

**Wrong guesses.** Reading all but the replaced seat is not safe: the newcomer and two others may have taken the last
acknowledgement, and those two may have come back from old copies (`Outages.WhoMayBeTheOnlyHolder`). Nor is reading the newcomer in its
place, since after a fork the kept branch may have acknowledged with the old seat. When the rule came in,
`Outages.AFetchFailsIfARecoveryLeavesOutAReplacementAndTheHoldersAreDown` was changed from power cuts to crashes of the process, which hid this case.

**Cost.** A catch-up reply names relays in place of a set of seats.

**Test.** `Outages.ARecoveryThatLeavesOutAReplacement*` and the three after it, `Outages.AndThenWorksOnce*`, `*Recoveries.NorWhen*`.
