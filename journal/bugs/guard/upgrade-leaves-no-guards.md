# An upgrade left a colour with no guard

**Found by** the model tester for operators.

**How it showed.** A working 0.1.0 network of six families had no amber guard after the upgrade, and no visit
worked. Nor did one with a single fast family, or one whose relays were upgraded first.

**Cause.** The migration never checked its result. A ring takes five families and the colours two more; relatives
counted towards the guards' speed; and relays that were down were not tallied.

**Fix.** The result of 0.2.0 stands wherever it has both colours, since chains have been built on it. Otherwise the
migration starts again with the other two faults mended. If a colour still has no guard, one relay leaves its
visible relatives, provided that the rest fill a ring.

**Considered, and wrong guesses.** Reserving a family for each colour leaves four for the ring, and the authorities
then draw none.

**Cost.** With five or six families, an operator has both a guard and a directory, as all did in 0.1.0. A network
that 0.2.0 has already left without a colour is not mended: classes are for good, so it needs a new relay. Fewer
than seven relays cannot be enough.

**Test.** `OlderRosters.*`.
