# A dead host was called `busy` after 9 s

**Found by** the model tester who followed leads in the core.

**How it showed.** A host stalled, answered late and then died. Visits that began a second later got `busy`.

**Cause.** One late answer made a point call the host slow for 10 s, however long it was silent after.

**Fix.** A slow host is busy only if it has spoken in the last 6 s.

**Cost.** None.

**Test.** `IntroPointTest.ASlowHostThatHasSinceFallenSilentIsNotCalledBusy`.
