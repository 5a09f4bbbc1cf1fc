# Relays and authorities kept a file for every relay that had ever frozen

**Found by** the rig's `soak`, at fef29de0.

**How it showed.** The open files of 14 daemons rose, an authority's from 55 to 63. The machine was starved, which we first took for the cause.
At 30b45787 we matched each daemon's sockets to their peers, every 5 s. After 14 minutes seven relays had frozen. Every authority had a link to all seven, and the other relays to between one and six.
Nobody had a link to one that was killed.

**Cause.** A frozen process's kernel answers keep-alives. An unused link is not pinged when its peer is marked down, so that a wide cut costs no packets. And the sweep of unused links took only anonymous ones.
So a link ended only if some circuit tried it, or when files ran short. 0.4.0 has the same rules.

**Fix.** The sweep also takes an unused link whose peer the roster once had and has dropped, at relays, bridges and authorities. The roster drops a relay that has been down for two periods and at least 10 minutes.

| Other way | Why not |
|---|---|
| Close it when the peer is marked down | Every link across a cut of a few minutes would be dialled again as it heals |
| Close it if the peer is not in the roster | A bridge never is. It would dial its vanguards again after each quiet 3 minutes |

**Tests.** `FrozenRelay.HoldsNoFileOfOthersOnceTheRosterHasDroppedIt`, which finds seven links without the fix, and `MeshUpkeep.OnlyAnUnusedLinkToANodeThatHasLeftTheRosterIsClosed`.
The first passed without the fix while its network was still in use at the freeze: all 14 links to that relay were gone within a minute.
With the fix [the soak passes](../../results-0.4.1/soak.md#the-result), which also covers authorities. No test has a real bridge.
