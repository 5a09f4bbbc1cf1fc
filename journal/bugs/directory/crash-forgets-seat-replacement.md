# A crash forgets a seat's replacement

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** A seat was replaced, the authorities died, and relays crashed and came back. Their arcs gave `no_quorum` until an authority returned.

**Cause.** A replacement is not among `RosterView::milestones`, so the stored roster can lack it for 5 minutes. The descriptor store has the new generation at once, and rightly refuses to count with an older roster.
By reading, a directory's new address and a carried motion can be forgotten in the same way.

**Fix.** A relay also stores its roster when a ring's digest or a visible relay's address changes, and any node does when a motion is carried.

**Test.** `test_seats.py::test_seats_that_crash_just_after_a_replacement_need_no_authority` and `View.ARelayStoresEachChange*`.
