# A client's two guards shared one follower

**Found by** a model, by reading (a25, and the fix of [old-roster-after-own-outage](old-roster-after-own-outage.md)).

**How it showed.** The blue guard saw the client turn to it for the roster when the amber one failed. After an outage, the amber guard was asked
just as the blue one answered a circuit, and so saw a visit of the other colour. And either could hold back the client's roster and time.

**Cause.** One follower had the guards of both colours as its sources.

**Fix.** A client follows a guard of each colour at all times, as a host does (`GuardFeeds`). A guard's answer ends only its own colour's pause.

**Considered.** Keeping to amber alone costs nothing, but a client that lost its amber guards would not hear that they had left until its seclusion was over.
Rests of 40 s keep the packets as they were, but come close to the minute in which the roster settles, and served `collapse-small` no better (88, 90 and 83%).

**Cost.** A client's roster traffic doubles, which is 3% more packets in a calm network, and after a long absence it fetches two snapshots.
`collapse-small` is sensitive to that: seeds 1, 2 and 7 served 81, 86 and 87% from 90 s, against 93, 98 and 91% with one follower.

**Test.** `OriginTest.NeitherGuardCanHoldBackAClientsRoster`, `ClientColoursTest.AGuardThatAnswersEndsAClientsPauseInFollowingItAndNoOther` and
`test_without_pins.py::test_a_clients_guard_does_not_see_the_other_colours_fail`.
