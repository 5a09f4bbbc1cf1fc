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

**Narrowed in 0.4.1.** The wait must stay, since a hostile DHCP server can fake the move. So the guard is drawn beforehand: a colour's last place goes to a relay with IPv6 if neither other has it.
With IPv6 on half of the weight, 23% of hosts lacked one in some colour, and now none does. If a part s of the weight has it, and q = 1 − s, such a relay's chance rises by 1 / (1 − q³) over many draws.
That is 1.14 at a half, but 1.7 at a quarter and 3.7 at a tenth, so under a half the draw stays as it was, and so does the wait.

**Test.** `GuardsWithIpv6.*`, of which two fail without the fix and one is expected to fail. `SeclusionTest.WhoeverTakesTheRoutesToItsGuardsAwayMustWaitOutTheSeclusion`, which is the attack and not a move,
`SeclusionTest.WhoeverHandsOutRoutesCannotPickTheGuards`. Expected to fail: `SeclusionTest.WhoeverHandsOutRoutesCanNarrowTheDrawOfGuards`.
