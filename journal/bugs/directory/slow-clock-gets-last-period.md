# A fetch with a slow clock gave the last period's descriptor as the newest

**Found by** a model tester.

**How it showed.** The authorities had been down since a minute before a rollover. After it, a client started with its clock five minutes slow, and fetched.
It was given the last period's descriptor with `later_unknown: false`, though the present one's was acknowledged, and every seat had said that the old period was over.

**Cause.** A fetch heeded that word only within 45 s of the period's end by its own time, so that one directory cannot send it ahead. A client that lagged by more had to wait for Expired, which comes an allowance later.

**Fix.** While its time is not confirmed, a fetch also moves on when k directories say so, which is the number that it already asks of Expired. If it does not have the next ring, it gives what it found with `later_unknown`.
A derived ring does not stand in for that, since nothing is acknowledged there.

**Not chosen.** To say `later_unknown` and stay. That is never wrong, but the right answer is one search away.

**Cost.** k directories that lie together can send such a fetch to the next period early. They already could, by Expired. A client whose time is confirmed is as before.

**Tests.** `Lookup.AFetchWithASlowClockGetsThePresentPeriodOrSaysThatItCannot`, and `Lookup.FewerThanKDirectoriesCannotMoveOnAFetchWhoseTimeIsUnconfirmed` for the limit.
