# A kept ring could stop the roster during an upgrade from 0.5.0

**Found by** a model tester.

**How it showed.** Three authorities were upgraded, and the fourth was down as a ring expired. One of the three was killed in the middle of a vote, and the fourth came back. No entry came until that was upgraded too. This came with [keeping rings](../../revocation-notes.md).

**Cause.** `drop_rings` kept a ring if all the reports in the value asked for that, and three are a quorum. The two survivors must propose that value for ever, and 0.5.0 works out another entry from it.

**Fix.** The extension carries a flag: the last report that its author had from every other authority had the extension too. A ring is kept only if more reports set it than may lie.
A report that comes too late for its height counts for the flag, so a slow authority cannot go back to 0.5.0 unseen.

**Considered.** Asking for a report from every authority lets one that is down cost the ring. A voted start would be exact, but takes a capability, and a week.

**Cost.** One byte in each report. An authority forgets the others when it restarts, so a ring goes at the time that 0.5.0 would drop it if all restart at once, or if two of four have restarted since another went down. So it does when an authority is added. That is by reading.

**Left.** An authority that ran this release, and returns as 0.5.0 just when the rest are locked on an entry that keeps a ring, stops the roster as before, until it is upgraded again or the fourth returns. While it is down, nothing tells it from one that will return unchanged. The tester's script, changed so that the authority first runs this release, showed that in its one run. It has no test yet.

**Tests.** `Rules.AQuorumKeepsNoRingThatAnAuthorityOfRelease050Drops` and `Voting.AnAuthoritySaysThatAllKeepRingsOnlyIfEachLastReportedSo`. Neither runs an old program.
The tester's script, with the real 0.5.0, stopped the roster in 2 of 2 runs before the fix, and in none of 5 after it.
