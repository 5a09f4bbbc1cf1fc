# A lying seat could make a fetch old

**Found by** a model's reading of the design (a28).

**How it showed.** In the directory's simulation, d and e missed revision 2, and a and b crashed. Then c showed revision 1 as a sure seat, and the fetch gave it.

**Cause.** Two quorums of k in 2k−1 seats may share just one. The promises are for seats that fail but do not lie.

**Fix.** None is possible with five seats of which two may be out. The client, d and e see the same as if revision 2 had never been
published, where revision 1 is owed. A seventh seat and quorums of five would outlast one liar, but need other rings. The same holds for a seat that withholds
a descriptor, or vouches falsely for another. No seat can forge one, and a visit is confirmed by the service itself.

**Cost.** None.

**Test.** `Outages.AFetchCanBeOldIfASeatLies`, which is expected to fail.

**In 0.4.0.** Cured by [quorums that share k seats](../../wider-quorums.md): seven seats outlast two liars, not one. `Liars.*` and
`test_seats.py::test_a_lying_seat_makes_no_fetch_old` replace that test. Three liars are past the bound, and
`Liars.ThreeOnOneArcCanMakeAFetchOld` is expected to fail.

No rule outlasts three on seven seats. Say that a to e acknowledge revision 2 while f and g are out, as is promised. Then d and e are out, and a, b and c show revision 1, as f and g do.
The client sees just what it would if there had been no revision 2, and a fetch is owed then. Each further liar takes one more seat in the arc and in both quorums, which moves the bound and does not end it.
