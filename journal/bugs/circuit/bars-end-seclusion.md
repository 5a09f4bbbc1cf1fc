# A host whose guards were all barred dialled an authority at once

**Found by** a model tester who tried the fixes.

**How it showed.** After 18 bars had spent its allowance, it linked to the authority within 3 s of a start.

**Cause.** The fix of [barred-guard-still-used](../guard/barred-guard-still-used.md) left barred guards out of the list
that the follower asks. It took an empty list for a first start.

**Fix.** A first start is one with no stored guard. Otherwise it waits out the seclusion.

**Cost.** None.

**Test.** `SeclusionTest.AHostWhoseGuardsAreAllBarredDialsNoAuthority`.
