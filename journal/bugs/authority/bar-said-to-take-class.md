# The founders' guide said that `bar` takes a class away

**Found by** a model tester of the operator's tools.

**How it showed.** After `unbar`, the relay was a guard again within 6 s.

**Cause.** The sentence was wrong. A class is for good, so that no relay is ever both pinnable and visible.

**Fix.** The guide says so.

**Cost.** None.

**Test.** None: only the text changed.
