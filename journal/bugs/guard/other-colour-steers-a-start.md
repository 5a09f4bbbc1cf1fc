# At a client's start, one colour's guard could steer the other's

**Found by** a model, by reading.

**How it showed.** A blue guard that answered with an old roster made the client leave its amber guard for a standby. And amber guards that stayed
silent held back the first visits through blue ones, until a moment of their choosing or for good.

**Cause.** A guard that turns down a trunk is taken to have lost its key, once the roster is known to be fresh, and any source's answer counted for that.
Visits waited until both colours were ready, and hurried both.

**Fix.** Each of these goes by the one colour. The `ready` line still waits for both.

**Cost.** None.

**Test.** `ClientColoursTest.AGuardThatGivesAnOldRosterMovesNoGuardOfTheOtherColour` and
`test_without_pins.py::test_guards_of_one_colour_cannot_hold_back_a_clients_first_visits_through_the_other`.
