# A guard that had lost its handshake key was never left

**Found by** a model tester who followed leads in the core.

**How it showed.** With the authorities down, a guard restarted without `handshake-keys`. It answered pings, and
every new visit failed.

**Cause.** Failures at the first hop were left to the pings, which need only the identity key.

**Fix.** A guard that closes its trunk's handshake on a live link has its vanguards probed. If it closes the probes'
trunk too, they count as silent behind it, and a standby takes over once it reaches one. The guard is tried until it
is back.

**Considered, and wrong guesses.** Counting every failure at the first hop would include refusals and time-outs,
which a visitor can cause by load. A trunk that met either does not count.

**Cost.** None.

**Test.** `test_keeping_pins.py::test_standbys_take_over_from_guards_that_lost_their_handshake_keys`.
