# Open: two ways in which the roster can fork

**Found by** a model's reading of the design (a19).

**How it showed.** Only in written-out schedules. Two of four authorities lose their disks beside one that lies, and vote twice at one
height. And a node takes the snapshot of another branch without a word, if that is over 256 entries ahead.

**Cause.** An authority with an empty disk votes again on the word of f+1 that have records, and the liar is one. A snapshot carries only its last 256 headers.

**Fix.** None. In the first case two histories look alike. A and B lose their disks, and C and D truly say that nothing was signed past entry 5:
A and B are promised their votes. Or A, B and C signed entry 6 without D, and C denies it. Asking for 2f+1 records is one line in
`Rejoin::verdict` and closes the fork, but breaks that promise: every loss of two disks of four would need a recovery entry.

In the second, the node needs the other branch's header at its own height. A node that is only behind looks the same until then, and may be behind by any
length, so refusing would strand it. A proof for every height would need servers to keep every header of the epoch, some 1.6 MB a day. That was not built.
Any node that meets both branches sooner still passes the proof to all.

**Cost.** None.

**Test.** Expected to fail: `Rejoining.TwoEmptyDisksBesideALiarCanVoteTwice` and `Fork.ItCanPassUnseenIfOneBranchIsFarLonger`.
