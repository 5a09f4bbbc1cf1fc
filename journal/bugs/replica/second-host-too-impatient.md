# A second host gave the first only 1.5 s

**Found by** a model tester, who compared the promises of 0.3.0 and 0.4.0.

**How it showed.** In simulation, a second host served while the first paused for under 3 s.

**Cause.** One patience was used for every check. It had been halved so that a standby serves a waiting visitor within 3 s.

**Fix.** A host that is starting has no such visitor, and gives another host 3 s. Its own last run still gets 1.5 s, so a restart is no slower. It waits for `fixes1`.

**Cost.** A host that starts beside a silent one serves 1.5 s later.

**Test.** `SeveralHosts.ASecondHostGivesTheFirstThreeSeconds`.
