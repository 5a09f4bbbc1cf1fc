# Round trips name a host's guard

**Found by** a model's study of 0.1.0 (a8).

**How it showed.** After 130 visits, round trips through different vanguards ranked the guard first in 8 trials of 8.

**Cause.** They differ by the guard's distances to those vanguards.

**Open.** A second guard, and delaying the quicker vanguard, [both failed](../../hidden-pins.md#the-studys-cures). A guard that holds
all that comes from a vanguard, to a round trip of 200 to 250 ms, was built and simulated. The guard then ranked first in 1 trial of 16,
a first byte took 1.15 s in place of 0.83 s, and 1 MiB took twice as long. It is not in the product, because it does not keep the guard hidden.
TCP between the two relays still shows the true round trip, in a burst's slow start and in the repair of a loss. And a visitor with open
sessions names the guard at its next restart, in 5 trials of 5, whatever the timing. Nor does it help with a vanguard that is further away than the figure, or against a
visitor who [loads each candidate](../../../docs/threat-model.md#hostile-relays-and-authorities) and watches for the delay. So every visit would pay, and the advice to a host at risk would stay the same.

**Test.** Expected to fail: `GuardTiming.RoundTripsCanNameAHostsGuard`.
