# A restarted last holder cannot serve its descriptor (open)

**Found by** the directory's simulation, and shown on real processes by the model tester for the directory.

**How it showed.** Seats d and e missed a revision. Then a and b crashed, and c restarted with its disk whole. The
fetch said `no_quorum`, with only k−1 seats dead. So it does if the authorities are down, two seats crash and a
third restarts.

**Cause.** A restarted seat cannot tell its disk from an old copy, and the directory promises no old revision with
up to k−1 of those.

**Why it stays open.** In each case two histories leave every live node in the same state. The first is owed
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

**What was tried.** Three ways were worked through, and none was built.

- A second entry before the first acknowledgement under new marks, like Ceph's `up_thru`. The askers can die just
  after that entry instead, so the race moves and is no shorter.
- Recording each acknowledgement with the authorities. It would settle the first and third cases, but takes an
  agreement for each publish of 400,000 services.
- A counter of commits in memory that outlives the process, such as a file in `/run`. It could vouch for the disk
  after a crash of the process alone, but not after a reboot or a power cut. The relay would also have to resume its
  incarnation and its exact roster from it. A mistake there gives an old revision, so it needs a model first.

**Test.** Expected to fail: `test_seats.py::test_the_only_live_holder_of_a_revision_restarts` and
`test_with_the_authorities_down_two_seats_die_and_a_third_restarts`.
