# After a recovery entry set time back, a host refused every hello

**Found by** the model tester for the core.

**How it showed.** A quorum's clocks ran ahead, visits went on, and a recovery entry brought time back. The host said
`reachable`, but its listed points answered `gone` until their terms ended.

**Cause.** A point's key refuses every period that signed time has passed, so that forgotten hellos cannot be replayed.
That floor never falls, and signed time was taken never to fall either.

**Fix.** When signed time falls, the host gives each listed point a new key. The old keys keep their floors.

**Cost.** One new descriptor for each service after such an entry.

**Test.** `test_recovery.py::test_a_recovery_entry_brings_back_time_that_a_quorum_ran_ahead`.
