# A restarted last holder could not serve its descriptor

**Found by** the directory's simulation, and shown on real processes by the model tester for the directory.

**How it showed.** Seats d and e missed a revision. Then a and b crashed, and c restarted with its disk whole. The
fetch said `no_quorum`, with only k−1 seats dead. So it does if the authorities are down, two seats crash and a
third restarts.

**Cause.** A restarted seat cannot tell its disk from an old copy, and the directory promises no old revision with
up to k−1 of those.

**Fix.** Something outside the disk now vouches for it. After a clean stop that is the roster, with a
[farewell](moved-seats-never-acknowledge.md). After a crash it is a memo in the machine's memory, which names the last commit and
is written before that commit is reported. The memo is locked, so its writer is dead and it has one heir. That heir goes on as after a pause, even
with the authorities down, but only with a roster as new as the last that changed its arcs. The random schedules run both, with old disks,
old rosters and copies.

**Why the rest stays open.** A power cut leaves neither. Nor may a farewell count before the authorities have named its heir, since an old copy
has one too. In each case two histories leave every live node in the same state. The first is owed
revision 2. In the second that answer is old, and only one disk has gone back.

- *The last holder.* With d and e behind, a, b and c acknowledge revision 2. First history: a and b crash, and c
  restarts. Second: they also acknowledge revision 3, a and b crash, and c starts from a copy made in between.
  Nothing of revision 3 ever reached d, e or the authorities.
- *The authorities down.* All five hold revision 2. First: the authorities, d and e crash, and c restarts. Second:
  a, b and the client are cut off, the authorities mark a and b, and c, d and e acknowledge revision 3. Then c
  starts from a copy made before the cut, on the side of a and b.
- *The race with a mark.* All five hold revision 2, and a, b and c ask for d and e to be marked. First: a and b die
  as the mark is agreed, and c restarts. Second: they die a moment later, having acknowledged revision 3, and c
  starts from a copy made a moment before.

So the error is the only safe answer, unless something outside the state folder vouches for the disk.

**What was tried.** Keeping the memo at a clean stop was built, so that a seat that is stopped and started could count with the authorities down. It gives an old revision. The
stopped folder moves to another machine and is named there as the heir, with no new generation. The original then starts too, and makes a quorum with two seats that were cut off:
`RunsTwice.AStoppedRelayThatHasMovedCountsForNothingOnItsOldMachine`. A stop cannot know which will follow, and calling every move a copy would bring back
[the arcs that stopped](moved-seats-never-acknowledge.md).

Two other ways were worked through, and neither was built.

- A second entry before the first acknowledgement under new marks, like Ceph's `up_thru`. The askers can die just
  after that entry instead, so the race moves and is no shorter.
- Recording each acknowledgement with the authorities. It would settle the first and third cases, but takes an
  agreement for each publish of 400,000 services.

**Cost.** Each commit writes one more record and a small file in memory. A relay that is killed and never started again leaves that file until the
next boot. Restoring `/dev/shm` along with an old state folder would defeat it, as reverting a running virtual machine always could.

**Test.** `test_seats.py::test_the_only_live_holder_of_a_revision_restarts`, `..._is_stopped_and_started`,
`test_with_the_authorities_down_two_seats_die_and_a_third_restarts`, `Outages.TheOnlyLiveHolder*` and those after it,
`Simulation.KeepsThePromisesAsRelaysStopAndMove`. The two tests that end in `loses_power` are expected to fail.

**In 0.4.0.** Cured by [quorums that share k seats](../../wider-quorums.md). Five seats hold each revision, so with two dead, three holders are left and two of
those may be old. Farewells and memos are gone. See `test_seats.py::test_two_seats_die_and_a_third_loses_power` and
`test_two_seats_that_were_down_get_the_descriptor_from_the_holders_left`.
