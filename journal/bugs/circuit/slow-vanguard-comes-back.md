# A slow vanguard was used again as soon as it had been left

**Found by** `AnOrigin.LeavesALateVanguardAndKeepsItsGuard/client`, which [fewer packets](../../delayed-acknowledgements.md) turned red. On other seeds it had always failed: 5 of 20, and 13 of 40 with those changes.

**Cause.** A vanguard that is slow enough fails its probe before its echoes make it late. It is then silent, so it gets no work, so it answers, and its first answer brought it back. Guards had a rule for this, and vanguards had none.

**Fix.** One that answers after others have stood in for it is passed over as a late one is, within the same bounds on the origin's own load. The client then passed on 40 seeds of 40, and the host on 39. Those runs were before the bounds were added.

**Wrong guess.** That one late echo was lost in the mean. A second echo after it still failed 5 seeds of 30.

**Cost.** A vanguard that restarts is not used for some minutes. After an origin's own outage, the last two to answer may be passed over.

**Test.** The same.
