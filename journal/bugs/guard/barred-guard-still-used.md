# A barred guard went on carrying a host's visits

**Found by** the model tester for operators.

**How it showed.** 75 s after the vote, 20 new visits sent 60 kB through the barred relay. Open streams stayed on it
too.

**Cause.** To an origin a bar was only a down mark, and circuits that work are not moved for one. The barred guard
was also still the last resort if the others were silent.

**Fix.** A relay that a vote keeps out is no guard, no source of rosters and no candidate, and its pin is replaced
without the hour's grace. Every circuit through it is closed, sessions included, which resume. Hops after the
vanguard go by the settled roster, so that the moment shows nothing.

**Considered, and wrong guesses.** Closing circuits at every down mark would break streams for marks that are wrong.

**Cost.** Visitors can see a host's sessions break at a bar, and so guess its pin, as when a guard dies. An idle
trunk and its link to the barred guard last for up to an hour.

**Test.** `test_keeping_pins.py::test_a_barred_guard_carries_no_points_and_no_streams`,
`PathTest.ABarredPinIsReplacedAtOnce`.
