# Bursts on a host's own line made it dial its third guard

**Found by** a model tester, on real processes.

**How it showed.** The second guard was dead, and the first sound. Another program uploaded for 1 s in every 1.6 to 1.8 s, on 2 Mbit/s with a queue of 400 ms. Within 200 s, 3 hosts of 7 showed their address to their third guard at 978b29b6, and 7 of 7 at e876bb07. That breaks fixed rule 5.

**Cause.** A host dials its third only if TCP shows that the delay is on neither line. It looked once, which could fall between two bursts. So could [the later check by four connections](one-guard-silent-one-late.md).

**Fix.** That check is gone, and TCP must have shown no queue at any look since the guard fell late. The tester's script then had 0 of 8 dial.

**Cost.** A guard whose line is full again keeps a host whose other guard is silent, as on seed 13 of `starved-machines`. The whole target ran before this.

**Test.** `StarvedGuard.BurstsOnItsLineMakeNoHostDialItsThirdWhileItsSecondIsDown`. With one look, it fails on one seed of its four.
`IsLeftForTheThirdOnceATrialHasFoundTheOtherSilent` now starves its guard of CPU, where it slowed its line.
