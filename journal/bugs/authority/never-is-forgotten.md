# `set start.fixes1 never` was refused, or forgotten

**Found by** a model's reading, and by a model tester for operators. It was never released.

**How it showed.** Until a start had been set, the vote "would change nothing", and the authorities then set one. Carried later, it held only for the next 4,096 motions.

**Cause.** `never` erased the value, and authorities vote unasked for a start that has none. Only the roster's short list of carried motions told the two apart.

**Fix.** For this key `never` is a value, the last time that the codec takes. No rule for entries changes, so 0.4.0 makes the same one, and its `network status` shows a date in 2109.

**Cost.** None.

**Test.** `VotedParameters.NeverOutlastsTheRostersMemoryOfMotions` and `VotedParameters.NeverCanBeVotedBeforeAnyTimeIsSet`. Both fail without the fix.
