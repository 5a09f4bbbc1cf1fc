# Beside an upload, sessions resumed one at a time

**Found by** a model tester. It is a fault of [an earlier fix](client-floods-its-own-line.md).

**How it showed.** A client on a 1 Mbit/s uplink had 170 quiet sessions and one upload when its guard was killed. 64 streams were reset, and new visits were still `overloaded` a minute later.

**Cause.** `LinePace` allows for a queue that other traffic keeps full, but that allowance could only fall. The upload stopped with the guard, so it fell to nothing.
Once the upload had resumed, its queue of 0.5 s passed for the visits' own, and each batch was of one.

**Fix.** Every batch of one measures that queue anew. All 170 streams then went on, and the visits were served.

**Cost.** The upload had 243 kbit/s meanwhile, where it had 502.

**Test.** `LinePaceTest.SoIsOneThatEmptiesAndFillsAgain`.
