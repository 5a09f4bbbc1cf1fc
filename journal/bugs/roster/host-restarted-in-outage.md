# A host that was off during an outage missed the next rollover

**Found by** the model tester for the directory.

**How it showed.** With the authorities down, hosts were off for two periods. They came back, and most could not be
visited after the next rollover.

**Cause.** Network time lags after a restart until an entry comes. The publisher took its periods from the wall
clock but its random wait from the lagging time, and never looked at that wait again.

**Fix.** While time is not confirmed, the later of the two clocks sets the deadline. Each review draws the moment
again if it has proved to be past the deadline, and publishes at once if the period is in use. That also covers a
machine that was paused.

**What is left.** Points at seats still go by the lagging time. A visitor's hello then cannot ride in its lookup,
which costs round trips only.

**Cost.** A host whose clock is fast publishes ahead earlier while its time is not confirmed.

**Test.** `Publisher.IsInTimeForRollovers*`.
