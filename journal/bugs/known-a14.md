# Arcs that acknowledge nothing (one case fixed, two open)

**Found by** a reading of the rules for complete seats, and shown on real processes by the model tester for the directory.

**How it showed.** Publishing gave `no_quorum` in three cases: with the authorities and one seat dead; with three
seats gone for good; and with three seats that could not write.

**Cause.** An acknowledgement needs every seat that is not marked behind, and a mark needs the authorities and k
seats that took the descriptor.

**Fix.** For the third case. A seat whose writes have all failed for the removal delay tells the authorities. If one
of its arcs has fewer than k seats that can store, it is marked on its own word and replaced. It still answers, so
its successor can hear from k proven seats. Members go one at a time, each from all its arcs at once.

**Why it stays open.** In the other two, an acknowledgement would allow an old fetch.

- *Three seats gone.* Suppose that d, e and three new seats acknowledge revision 3. They cannot know that a, b and c
  are dead, and not cut off with a client. That client sees three sure seats and silence from the rest, exactly as
  when the authorities, d and e have crashed. It is owed an answer then, so it gives revision 2. Leases would close
  this, but fetches would then stop with the authorities.
- *The authorities and one seat dead.* Suppose that a to d acknowledge revision 3 while e is cut off. Then c and d
  crash, a and b start from old copies, and e and the authorities return. Nobody alive knows that e missed anything.
  It looks the same as when two seats crash and two restart, where a and b must copy e and serve. Here they would
  serve revision 2.

**What was tried.** Acknowledging without one seat while the roster is stale was built. It gives an old revision with no old copy at all: two holders crash, and two
come back empty and copy the seat that missed it, as they are promised that they can. `Outages.SoThatSeatIsStillASourceForEmptiedOnes` is that schedule.
Making every seat copy again after a gap in the roster would mend it, but break that promise for the same schedule with no publish.

Replacing every seat that cannot write was dropped. In a small ring it would come back in the
next top-up, and disturb its arcs once a minute.

**What is left.** Seats that are at their storage limit are not replaced, or a flood could move seats.

**Cost.** The third case takes a minute to mend. In the others, visits go by hints until the seats or the
authorities return, or the ring ends.

**Test.** `test_seats.py::test_an_arc_with_three_seats_that_cannot_write_gets_another`,
`SeatMarks.ASeatThatCannotStore*`. Expected to fail:
`test_seats.py::test_with_the_authorities_and_a_seat_down_a_revision_is_acknowledged` and
`test_an_arc_that_loses_three_seats_at_once_gets_others`.

**In 0.4.0.** With [quorums that share k seats](../wider-quorums.md), an acknowledgement needs no authority, which cures the first case. Three seats gone is k out, and
stays open: that entry has a repair that was built, and the old fetches that it gave. Three that cannot write at once now count the
same, which is a step back, since a newcomer needs a quorum to store its generation. So each such seat is now replaced after a minute, before others
can join it. In a ring with no spare, two of them can take turns at a seat once a minute.
