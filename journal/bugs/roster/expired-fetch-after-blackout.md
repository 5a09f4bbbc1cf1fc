# A fetch gave an expired descriptor after a blackout

**Found by** a model tester's [outside check](../../outside-check-0.5.0.md).

**How it showed.** Every machine lost power for 10 to 20 s. Just as the authorities came back, a restarted client twice fetched a dead
service's descriptor that had expired 16 and 20 s before. A second later the same fetch gave `not_found`.

**Cause.** Expiry goes by network time, which after a restart goes on from the stored time until the next entry.
The client and all the seats were behind by the time that they had been off.

**Why it had stayed.** The only other witness seemed to be the client's wall clock. One that is fast would discard descriptors that are still owed, and the tester's client had a wrong one.

**Fix.** The seats have wall clocks too. One whose time is not confirmed says, in an extension of its reply, if its clock puts the period past its expiry. It goes by the earlier of that clock as it is, and as corrected by its last known error.
A fetch whose own time is not confirmed ends in `no_quorum` if k seats say so. It asks nothing else for that, so no seat can tell its release.

**Considered.** The seat could answer Expired, which older clients would heed too. But a seat with a fast clock would then be out for visits as well.

**Cost.** An owed fetch fails if its client has had no entry lately, and three of its seats lie or have restarted with clocks that have jumped ahead. It takes three seats of this release.

**Tests.** `Lookup.AFetchGivesADescriptorAfterABlackoutOnlyUntilItExpires`, `Lookup.OnlyKDirectoriesMakeADescriptorSeemExpired*` and `test_a_fetch_gives_nothing_expired_after_a_blackout`.
The last used to wait for a descriptor or `not_found`. With no authority the present period has no ring, so the right answer is `no_quorum`.
