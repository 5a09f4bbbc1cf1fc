# A standby that restarted while the roster was stopped served beside its host

**Found by** a model tester.

**How it showed.** With the authorities down, a standby was off over a change of period. It then called the well first host silent, and took 82 of 88 visits for as long as the roster stood still. `revoke` on such a host was `unconfirmed`.

**Cause.** After a restart, network time goes on from the stored value until an entry comes. Publishing and lookups also use the periods that the wall clock suggests, but knocks were sealed only for the lagging one, and the other host dropped them.
A private host also read every descriptor with that period's key. So even with the right time it could not read the last period's, just after a rollover.

**Fix.** A check knocks with the key of each period that it may be, and a lookup reads a descriptor with the key of that descriptor's period. Notes are read for each such period, and written by the later of the two clocks.

**Considered.** Going by the wall clock alone would move the fault to a host whose clock is fast.

**Cost.** Two or three knocks in place of one, while a host's clocks disagree about the period.

**Test.** `RestartedStandby.StandsByThoughItsTimeLagsWhileTheRosterIsStopped`.
