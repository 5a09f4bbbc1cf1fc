# A kept ring could stop the roster during an upgrade from 0.5.0

**Found by** a model tester.

**How it showed.** Three authorities were upgraded, and the fourth was down as a ring expired. One of the three was killed in the middle of a vote, and the fourth came back. No entry came until that was upgraded too. This came with [keeping rings](../../revocation-notes.md).

**Cause.** `drop_rings` kept a ring if all the reports in the value asked for that, and three are a quorum. The two survivors must propose that value for ever, and 0.5.0 works out another entry from it.

**The first fix** was a flag in the report: its author has heard every other authority keep rings. A ring was kept only if more reports set it than may lie, which needed no capability.
It failed in two ways. An authority that went back to 0.5.0 while it was down still stopped the roster, in 1 run of 1. And restarts made the authorities forget each other, and so drop the ring early.

**Fix.** Rings are kept only from the voted start of `fixes2`. Until then every entry is the one that 0.5.0 makes, so any authority can go back at any moment.
After the start, the rule is off while any report says that some authority was last heard without it, since the start needs only three of four. One that has not been heard is taken to have it, so restarts no longer cost the ring.

**Cost.** On a network that is upgraded, notes last 2.5 hours and not 4 for another week, unless the start is voted sooner.

**What cannot be mended.** After the start, an authority may return as 0.5.0 unknown to the rest, just when two are locked on an entry that it cannot work out and the third has died. The roster then waits until it is upgraded, or the third returns.
The dead one may have had their precommits and published the entry, so the two may sign no other. And while an authority is down, nothing tells whether it will return unchanged. So that holds for any new rule, and is why going back ends with a start.

**Tests.** `Rules.EntriesAreThoseOfRelease050UntilFixes2Starts`, `Rules.EntriesAreThoseOfRelease050WhileAnAuthorityIsKnownToRunIt` and `Voting.AnAuthoritySaysIfAnotherLastReportedWithoutFixes2`. None runs an old program.
