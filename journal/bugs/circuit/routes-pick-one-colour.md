# Routes could pick the guard of one colour

**Found by** a model tester who tried the fixes.

**How it showed.** With routes to every relay but the blue guards, and to one of those, new clients all chose
that one.

**Cause.** The fix of [route-blip-draws-guard](../guard/route-blip-draws-guard.md) asked for routes to half of all
pinnable relays. The other colour supplied them.

**Fix.** Each colour is counted by itself.

**Cost.** None.

**Test.** `SeclusionTest.NorThoseOfOneColour`.

The tester's script now stops in its set-up, since no client takes a guard of that colour. The count is still by relays, and not by weight.
