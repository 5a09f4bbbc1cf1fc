# An upload whose path kept breaking made no progress

**Found by** a model that reviewed the fault tests (a23), and reproduced by the model tester for streams.

**How it showed.** Every circuit died at about its 60th cell. New ones kept coming, and the upload was reset
after 45 s.

**Cause.** A client that resumed sent its whole window at once, from its last acknowledgement. That burst
broke the circuit before any acknowledgement came back, so each circuit carried the same cells.

**Fix.** A side that moves twice within 30 s starts with 8 records in flight, and doubles that each round
trip.

**Considered, and wrong guesses.** Slow start on every resume would cost a fast transfer several round trips
for one dead relay.

**Cost.** After a second break within 30 s, a fast transfer needs about ten round trips to regain its speed.

**Test.** `Resume.TransfersGoForwardThoughEveryCircuitDiesEarly`.
`test_tampering_late_on_every_new_circuit_changes_no_byte` had been loosened for this bug, and demands every
byte again, both ways.
