# A fork by two empty disks (fixed), and one that went unnoticed (narrowed)

**Found by** a model's reading of the design (a19).

**How it showed.** Only in written-out schedules. Two of four authorities lose their disks beside one that lies, and vote twice at one
height. And a node takes the snapshot of another branch without a word, if that is over 256 entries ahead.

**Cause.** An authority with an empty disk votes again on the word of f+1 that have records, and the liar is one. A snapshot carries only its last 256 headers.

**Fix.** For the second. Time never goes back within an epoch, so a higher header with an earlier time than a node's head proves a fork at any
distance. That covers every branch that has signed lately. For one that stood still, authorities keep two million headers on disk, and send a node the ones that
contradict its head. Relays ask authorities first, and pass the proof on. One that had to take the snapshot from another relay keeps the roster that it left, on disk, and
asks an authority from there when one answers. Every acknowledgement on the lower branch was made by relays that had it.

**What is left of it.** A branch that stood still, until one of its relays reaches an authority. It stays unseen if the first to answer lacks those headers. A relay stores its roster
every 5 minutes, so a crash can lose a short branch, and bridges and authorities keep no roster that they left. It also stays unseen if only clients and hosts still have the branch: they may
not ask an authority, and a guard that asked for them would tell it when each was last online. A node that is only behind looks the same, so
refusing the snapshot would strand it. Checkpoints at doubling distances in the roster were weighed, but none need fall within a short branch. Relays
could keep the history too, but one that joined later would still lack it.

**Why the first stayed open in 0.3.0.** No rule keeps all three promises: no fork with one liar and any lost disks, entries while over two thirds are in touch, and a vote for one
that has heard every other, f+1 of them with records. Take two histories.

1. All four stand at entry 5. A and B lose their disks. C and D have records, so A and B must get their votes, and the four must go on to sign an entry 6.
2. D is cut off, so A, B and C must be able to sign an entry 6 alone. They give it to a relay, which is cut off in turn. A and B lose their disks, D returns, and C says that it stands at 5.

A, B and D get the same messages in both, so they and C sign another entry 6 in the second. Giving the votes less weight, or asking for all four signatures, changes nothing, since
C signs. Skipping a height or an epoch still leaves out the first entry 6. Only a witness outside the four could tell, and the promises let every
relay be out of reach. Asking for 2f+1 records closes the fork, and makes every loss of two disks of four need a recovery entry. As it is, the fork needs
every holder of that entry to be out of reach when A and B start, and it is noticed when one returns.

**How it was cured in 0.4.0.** By asking for 2f+1 records. A quorum of at least 2f+1 then shares f+1 with those that have records, and one of
those is honest. The price is the third promise: two empty disks of four, or three of seven, now wait for a recovery entry, where it took three or five.
A stop costs no visit and operators can end it, while a fork stops every fetch and needs the same entry. The rule for a newcomer with no record uses the same number.

**Looked at again for 0.4.1,** on paper. No witness can give the two their votes back. In the second history the liar can put entry 6's certificate together and show it to nobody, so even the word of every relay leaves the histories alike.
A recovery entry that they sign unasked has the same flaw: they may have signed another for that epoch before the loss. So the stop is a known issue, with `test_the_roster_goes_on_with_two_authorities_wiped`.
For the far fork, a relay that refused a snapshot until an authority vouched for it would see every fork. But then no relay that was off for an hour could return while the authorities are down, which is the commoner fault.

**Cost.** An authority's `history/` grows by 1.6 MB a day on a quiet network, up to 350 MB. A relay that leaps by another relay fetches one more snapshot.

**Test.** `FarFork.*`, `Feed.AnAuthorityShowsAFork*`, `test_recovery.py::test_relays_that_leapt_*`. `Rejoining.TwoEmptyDisksBesideALiarDoNotVoteTwice`. Expected to fail: `FarFork.ItCanPassUnseen*`.
