# A burst of visits was `overloaded` on a line that had room

**Found by** a model tester. It is a fault of [an earlier fix](client-floods-its-own-line.md).

**How it showed.** Of 60 visits at once on an idle line with a round trip of 700 ms, 6 to 24 were `overloaded`. So were 12 of 20 that began while a quick line was out for 9 s. 0.4.0 served them all.

**Cause.** `LinePace` took all of an echo's time beyond one round trip for a queue. Behind a burst, an echo also waits for TCP's slow start, which is whole round trips. And it held visits back for as long as no echo came.

**Fix.** Three round trips count as distance. A guard that has owed an echo and sent nothing for 5 s counts as one that does not answer, so new visits begin. All 180 and all 60 visits of the two cases were then served.

**Cost.** On a line that is long and thin, the visits' own queue can be two round trips longer.

**Test.** `ThinClient.DoesNotTakeALineThatIsOutForAFullOne`. The long line has none: the simulator has no jitter, and serves such a burst without the fix.
