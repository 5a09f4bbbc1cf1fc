# A relay that ran twice made a fetch give an old revision

**Found by** the directory's simulation, and shown on real processes by the model tester for the directory.

**How it showed.** Seats a, d and e and a client were frozen. A copy of a took over, and with b and c acknowledged
revision 4. The frozen side woke, and its three sure seats gave revision 2. The simulation met this in 88 of 100,000
schedules, and excused it.

**Cause.** One seat counted in two quorums at once, as two processes.

**Fix.** A relay that is named at a new address, with no [farewell](moved-seats-never-acknowledge.md), loses *proven* on all its seats. That is the state of a new seat,
for the same reason: clients with an old roster may count another process in its place. It serves fetches as before.
It is not one of the k that an acknowledgement or a mark needs until k proven seats have answered it at its
generation, which in calm takes one entry. The simulation no longer excuses any old answer.

The tester's script now stops in its set-up, since the acknowledgement that it needs is refused. No fix could pass
it: the frozen side cannot tell that history from one in which everyone else has crashed, where it owes an answer.

**What was tried.** Taking every restart for a move would need no address, but after a wide power cut no arc would
have k proven seats. Nor can the authorities go by how the old connection ended, since a power cut and a pause are
both silence.

Unproven seats must not ask for marks either. The two silent seats could then be marked and replaced, after which
their return could no longer mend the arc.

**What is left.** A copy that takes over the address too looks like a restart. A fetch can still be old if that
address later leads to the original again, and the client, the original and k−1 other seats have had no roster
since. `RunsTwice.AFetchCanBeOldIfTheCopyTookOverTheAddressToo` shows it. No rule can prevent it and keep the other promises:

- *First history.* a, d, e and a client lose power, and a's machine boots again. Two seats are out and the authorities are up, so a, b
  and c owe an acknowledgement.
- *Second.* a, d, e and the client are cut off together, and all else crashes. Two seats are out, so the client is owed its fetch.
- *The bug.* They are cut off together, and a copy of a starts at a's address on the other side. That side sees the first history
  and acknowledges. The client's side sees the second and answers.

Either every crash would have to count as a move, or a seat would have to stop answering when its roster is old, which ends
fetches whenever the authorities are down.

**Cost.** An arc acknowledges nothing while one seat has moved and k−1 others are out. If k seats move before any is
proven again, that lasts until the ring ends, and with k of 1 one move does it. Fetches and visits go on. The random
schedules move relays far more often than operators do, and [about one in
ten](../../results-0.4.1/faults.md#simulated-schedules) ends so. They demand no publish then.

**Test.** `test_seats.py::test_a_copy_of_a_relay_helps_to_acknowledge_nothing_while_its_original_has_a_quorum`,
`RunsTwice.*`, `Simulation.KeepsThePromises`.

**In 0.4.0.** Cured by [quorums that share k seats](../../wider-quorums.md). A relay that runs twice is one bad seat, at any address, and *proven* is gone.
`RunsTwice.TheOriginalMakesNoQuorum*` is the schedule that was left.
