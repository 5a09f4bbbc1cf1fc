# A relay's probation lasted a year

**Found by** a model tester of the operator's tools, on 0.2.0.

**How it showed.** It joined while the authorities' clocks were a year ahead, and got no class after the
recovery.

**Cause.** Its time of listing stayed in the future.

**Fix.** Such a time becomes the next entry's.

**Cost.** Its probation starts again.

**Test.** `PublicRules.ProbationStartsAgainWhenTheTimeHasBeenSetBack`.
