# One fast family kept a network from opening

**Found by** a model tester for operators.

**How it showed.** 16 unrelated slow relays opened a network. With a second relay of the fastest operator it stayed
closed.

**Cause.** A guard must be as fast as the eighth fastest relay, and relatives were counted, so only seven unrelated
ones qualified.

**Fix.** Only unrelated relays count. The migration from 0.1.0 first tries the old count, so that its results stay
the same.

**Cost.** None.

**Test.** `Classes.OneFastFamilyDoesNotKeepANetworkFromOpening`.
