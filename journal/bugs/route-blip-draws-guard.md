# A route that was missing for seconds drew new guards

**Found by** the model tester for privacy.

**How it showed.** A host that started 3 s before its IPv4 route dialled other relays over IPv6, and kept them as
guards.

**Cause.** A guard was added at once whenever none in a list had a route. Draws also took any relay with a route, so
whoever handed out routes could leave only its own.

**Fix.** A guard without a route counts as usable until all of its colour have failed for a whole seclusion. For
draws, an IP version counts only if there are routes to half of the pinnable relays that have it. The user's own
settings still act at once.

**Considered, and wrong guesses.** The roster's seclusion could not serve, since it ends when either colour answers.
Each colour has its own.

**Cost.** A host that moves to a network with only IPv6, and has no guard there, is down for 2 to 4 hours of
running; a client for 3 to 6 minutes. `test_pins.py` moved hosts and expected them back at once. It now moves
clients with stepped clocks, and a unit test covers hosts. Whoever sets routes can still halve the candidates, or
choose the IP version.

**Test.** `SeclusionTest.AMissingRouteAddsAGuardOnlyAfterTheSeclusion`,
`SeclusionTest.WhoeverHandsOutRoutesCannotPickTheGuards`. Expected to fail: `SeclusionTest.WhoeverHandsOutRoutesCanNarrowTheDrawOfGuards`.
