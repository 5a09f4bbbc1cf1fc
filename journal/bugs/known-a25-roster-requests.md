# A directory can make a client call on its guard of the other colour

**Found by** a model, by reading (a25).

**How it showed.** A seat that does not answer makes the client ask for news of the roster. It asks the guard that
it follows, which may be of the other colour, and so on no path of that visit.

**Cause.** A node has one follower for both colours.

**Open.** No fix was tried. Asking through the visit's own guard is not enough: the first guard's next update would
then bring nothing new, and the follower would reopen its order there. Each colour needs a follower and a view of
its own.

**Test.** Expected to fail:
`test_without_pins.py::test_a_directory_cannot_make_a_client_call_on_its_guard_of_the_other_colour`.
