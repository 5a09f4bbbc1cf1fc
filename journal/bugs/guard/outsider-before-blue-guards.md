# A host could ask an outsider while a blue guard would have answered

**Found by** a model, by reading.

**How it showed.** With its seclusion over, a host tried its amber guards once more and then another relay. A blue standby that had the roster was never asked.

**Cause.** Since [each colour has a follower](../service/known-a25-shared-by-colours.md), the one that may ask outsiders knew only the amber guards.

**Fix.** It tries every stored guard of both colours before each outsider.

**Cost.** An outsider is asked up to 12 s later, if the blue guards are silent.

**Test.** `GuardFeedsTest.NoOutsiderIsAskedWhileAStoredGuardOfEitherColourWouldAnswer`.
