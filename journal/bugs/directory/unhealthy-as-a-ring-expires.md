# A well relay said that it was catching up, at the moment when a ring expired

**Found by** the rig's `promises`, at 30b45787 on four starved cores.

**How it showed.** Two and a half minutes after the last fault, one `status` of one relay was unhealthy with "it is catching up with the other directories", and listed only seats that were sure. That broke `recovers`.
It was 15 s into a period of 60, when the last period's ring expires.

**Cause.** A seat stops being sure as its ring expires, by the clock. A timer removes it at that time, but a loop answers its sockets before it runs its timers. In that turn the seat counted as one that had long been unsure.

**Fix.** The relay's health and its count of arcs leave out expired rings, as its list of seats did.

**Test.** `Directory.ASeatWhoseRingHasJustExpiredIsNotCatchingUp`. Our first guess was a gap of up to 5 s, until the next regular review. A test of that passed without a fix.
