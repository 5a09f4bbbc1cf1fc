# After a vote, one operator's relays stayed the guards at both ends

**Found by** the model tester for operators.

**How it showed.** An amber and a blue guard were voted into one family. The second lost its role, and those who had pinned it went on using it.

**Cause.** A stored pin was judged by its class, which a relay keeps for good.

**Fix.** No new circuit passes a pin without the guard's role. It keeps its place, and another is drawn only if its list has too few.
A relay also loses its role for a moment when it changes its own subnet or family, so replacing it would give that relay a way to force draws.

**Cost.** Such a list has one standby less until the pin expires. Sessions that are open stay on their paths.

**Test.** `PathTest.APinWithoutItsRoleKeepsItsPlaceAndIsNotUsed` and
`test_keeping_pins.py::test_guards_that_are_voted_into_one_family_do_not_serve_both_colours`.
