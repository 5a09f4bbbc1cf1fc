# Open: seats that come back from old copies give an old revision

**Found by** a model's reading of the design (a7).

**How it showed.** All five seats were restored from copies made before the last publish. A fetch gave the
revision before it.

**Cause.** A seat cannot tell an old copy of its disk from one that only lost power, and k complete disks are
enough to catch up.

**Fix.** None is possible without a witness outside the seats. Take two histories. In the first, revision 1 is acknowledged,
the host dies, and all five seats lose power and restart: revision 1 is owed. In the second the disks are copied at that moment, revision 2 is
acknowledged, the host dies, and all five start from the copies. Only the seats and the host ever heard of revision 2, so every live node is in
the same state. Refusing both would lose every descriptor at each wide power cut, and the roster cannot take an entry for each publish.

A [farewell](moved-seats-never-acknowledge.md) that the roster has passed does show that a copy is old, but a disk that lost power before its
first write looks the same, and a copy of a running relay has none. Restoring only `keys/` is safe, since an empty disk is known to be empty.

**Cost.** None.

**Test.** `test_seats.py::test_seats_that_all_come_back_from_old_copies_give_no_old_revision`, which is
expected to fail.

**With seven seats** it takes three bad disks, and the argument stands for each witness that there could be:

| Witness | Why not |
|---|---|
| The host | A fetch is owed with the service dead. A live host already mends it at an audit |
| The authorities, by listing each relay's last process | A copy of a running relay names that process too. Restarts would wait for an authority |
| Other relays, told of each write before it is acknowledged | They are more seats, and the same restore can take them. Told later, they miss the last revision |
| The relay's own machine | A snapshot of the machine restores that too. An inode's change would also call every moved folder emptied |
