# Slow disks stalled the roster

**Found by** the model tester for operators, from the project's own fault runs (a13).

**How it showed.** With every sync taking 1.5 s, one entry came in 75 s.

**Cause.** A vote blocked the authority's loop for up to 6 s. Its links and round timers ran out meanwhile, so
each round failed.

**Fix.** Records are written on the disk's thread. `Agreement` goes on listening while it waits, but casts no
vote and enters no round. Only the last record given to the disk can back a vote, so a signature on a recovery
entry, which still waits for the disk, cannot be overtaken. A write that takes over 30 s is a trouble.

**Considered, and wrong guesses.** The first form of the simulation gave every schedule slow syncs. It then
missed a planted bug, trust in an empty disk, in 1,000 seeds, where it had taken 69. With a quarter it takes
849.

**Cost.** Three entries took 49 s on such disks, and 25 s on quick ones.

**Test.** `test_council.py::test_the_roster_goes_on_while_every_sync_takes_seconds`. A quarter of the
simulation's schedules have slow disks.
