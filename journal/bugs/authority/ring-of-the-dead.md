# A ring was founded on relays that had already crashed

**Found by** the model tester who followed leads in the core.

**How it showed.** 14 of 36 relays crashed shortly before a draw. In the next period, 9 of 12 services could not
publish.

**Cause.** An authority that doubts its own connection marks nobody down, but still asked for the ring. An arc that
is founded with k dead seats [never recovers](known-a14.md).

**Fix.** It asks for no ring while in doubt. When the doubt ends, the marks come before the draw.

Relays that crashed in the last seconds before a draw were still founders. So once the next ring is due, an authority waits until all but k−1 directories have been heard since, or are marked down, for up to 20 s.

**What is left.** That moves the line by a few seconds. Three seats that crash just after the ring falls due [still stop their arc](known-a14.md).

**Cost.** A ring can be late by as long as the doubt lasts. With the default period there are two hours to spare.

**Test.** `Rules.NoRingIsFoundedOnRelays*`, and `Rules.NoArcIsFoundedOnRelaysThatCrashedSecondsBefore`, which fails without the wait. As an expected failure it had one live directory, from which no ring can be drawn.

**In 0.4.0.** That is still k seats out, and so past the bounds of [quorums that share k seats](../../wider-quorums.md). With three dead, the other four now give visits their results.
