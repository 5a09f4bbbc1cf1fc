# Some expected failures passed for the wrong reason

**Found by** a model that read every expected failure, and ran those on real processes to see their messages.

**How it showed.** `test_an_arc_that_loses_three_seats_at_once_gets_others` never asked a seat: its step of the clocks sent the host
to look for a rival, and the publish was refused for that. The two tests of a seat that lost power would have taken an old revision
or `not_found` for their known bug. `GuardTiming` would have named the guard from a tie of all relays.

**Cause.** `promised` takes any failed assertion, also one inside a helper.

**Fix.** Each now asserts its bug's own error or state outside `promised`, and so do the tests of junk, moved seats, `dash`, `share`'s sessions,
`run`'s last message, a dead host's cost, a clock set back and guards that have left.

**Cost.** The test of three seats takes 30 s, not 5.

**Test.** `pytest -m known_issue --runxfail` shows each reason.
