# A host registered again at a barred seat

**Found by** the model tester for the operator's tools.

**How it showed.** With `--separate-hello=false`, a host had a point at a barred directory for up to two minutes after the vote.

**Cause.** The bar closed the point's circuit, but the point dialled again, and lasted until the next review of the seats. So did retired points, and those of a host that stands by.

**Fix.** No point is dialled at a relay that the settled roster bars.

**Tried, or wrongly guessed.** Reviewing the seats at each change of the roster would mend seat points only, and would let others choose the moment at which they open.

**Cost.** None.

**Test.** `test_ride.py::test_a_host_leaves_a_barred_seat_at_once`.
