# One lost dial left an idle backend busy

**Found by** a model tester.

**How it showed.** The line to a backend 100 ms away lost all for a second, during the host's first visit. Twenty seconds later, 60% of 30 visits a second were `busy`.

**Cause.** After a loss the window stayed at 1 for "4 s of successes", counted as 4 s over the round trip. That is unknown until a dial has worked, so it came to 4,016 successes.

**Fix.** It stays shut for 4 s by the clock, which is what the callers that overflowed need, and then grows as at the start. All 1,200 visits of the same script are served.

**Cost.** None known. Under load the two rules give the same time.

**Test.** `DialWindowTest.ReopensAsSoonIfItsFirstDialIsLost` failed without the fix.
