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

**In 0.4.0.** With [quorums that share k seats](../../wider-quorums.md), an acknowledgement needs no authority, which cures the first case. Three seats gone is k out, and
stays open: that entry has a repair that was built, and the old fetches that it gave. Three that cannot write at once now count the
same, which is a step back, since a newcomer needs a quorum to store its generation. So each such seat is now replaced after a minute, before others
can join it. In a ring with no spare, two of them can take turns at a seat once a minute.

## Three seats that cannot write, in 0.4.1

**Cause.** A newcomer needs five seats that will never again count at the old generation, even after a restart. The [repair that was taken out](../../reading-seats.md#seats-that-cannot-write) did without that, and gave an old fetch.

**Fix.** A full disk can still make or rename an empty file. So such a seat keeps the generation in a [file's name](../../../docs/protocol/directory.md#a-store-that-cannot-be-written), and tells the authorities that it can.
They replace such seats two at a time, so that five stay sure. In a ring with no spare, full seats then took turns every 2 s, and no newcomer had time to catch up. So each now keeps a seat for at least 30 s. A broken connection no longer restarts its removal delay.
The order and the 30 s were [later replaced](../directory/full-seats-swapped-for-unsure-ones.md) by a look at the heirs.

**Cost.** A name has no room for members. A relay that has used one, and restarts before its store works again, is one seat out after a recovery entry, until k others have caught up.
Three such seats stop an arc that used to go on fetching: `FullDisks.ThoseThatRestartFirst*` is expected to fail.
A trial build used the label at any failed commit, and failed disks three times as often and six times as long. Of its 16,000 schedules none gave an old revision, and 94 failed an owed fetch, all after a recovery entry.

**Not mended.** A read-only disk can keep nothing, and after a restart looks like one that was never told. And an arc with under k seats that can store is left alone, since on a shared volume its successors would be full too.

**Test.** `test_seats.py::test_an_arc_with_three_seats_that_cannot_write_gets_another` is back, and fails on 0.4.0. `FullDisks.*` has the history that undid the earlier repair, and the same with a recovery entry.

## Why no other arc that is short of a write quorum can be mended

Say that seats beyond a write quorum are silent: three of seven, four of nine, two of six or one of five. With two liars they are a read quorum. They may be cut off, and not dead, with a client that has the old roster.
It sees just what it would if the authorities and the other seats had crashed, and a fetch is owed then. So it gives what it is shown, and anything that the others have acknowledged meanwhile makes that fetch old.
Nothing that the live seats or the authorities do can reach it.

Trusting only a roster that lists one's incarnation does not help, since the silent seats have not restarted. Release 0.3.0 mended narrow rings because it allowed for no liar.
So one of three must go: fetches with no authority, two liars, or this repair. The first two are promises.

| Case | The same argument |
|---|---|
| An emptied newcomer beside two dead seats | It looks like one that never caught up. Its predecessor, the two dead and two liars may have been all five that acknowledged |
| A 30% loss stops 27% of arcs' fetches, where 0.3.0 stopped 16% | That is the price of two liars on nine seats. Reading five and writing seven would give 10%, but stop 54% of arcs' acknowledgements. Thirteen seats would give 17%, for half as much work again |
| Seats at their storage limit are not replaced | This one is a choice. A successor would have to copy the same junk, and a flood could then move seats until its own relays had them |

## An earlier release's ring with two seats behind

With a third late, three of five are out, which is past what a fetch is owed. If the other two crashed, nothing tells them from old copies, and the late one may be the only true holder.
If they stopped cleanly, a farewell would show that only with the word that no later process was listed. Release 0.3.0's authorities gave that word. Today's roster names just the present process, so reading the farewells is not enough.
