# Open: seats that move together stop an arc from acknowledging

**Found by** a model tester who tried the fixes.

**How it showed.** Three of five seats restarted on new ports. All were healthy and complete, and every
publish ended in `no_quorum`. 0.2.0 acknowledges.

**Cause.** It is the price of [known-a5](known-a5.md). A relay that is named at a new address may be a copy,
so it is unproven, and only k proven seats can change that.

**Fix.** None yet. The old bug gave an old revision, which is worse, so its fix stays. A relay that stops
cleanly could sign a farewell that its next incarnation shows, since a copy of a running relay would have
none.

**Cost.** No new revision is acknowledged on that arc for up to 6.5 hours. The simulation asks for no publish
after such takeovers.

**Test.** `test_seats.py::test_an_arc_whose_seats_move_to_new_ports_goes_on_acknowledging`, which is expected
to fail.
