# Stalled visitors pushed a slow reader's answer out of the client

**Found by** the fix of [an earlier bug](publish-cuts-steady-reader.md), as its stated cost.

**How it showed.** The client finishes the answers of a published server that has ended. It kept the last 256, so that many stalled visitors cut off one who was still reading, however little memory they took.

**Cause.** A bound on their number that guarded nothing, and eviction by age, which takes the slowest honest reader first.

**Fix.** Only memory evicts an answer, and half of the open files bound their number. A socket is full when it is handed over, so each write to it shows reading.
Whoever has read in the last 11 minutes, which is one step of the sockets at 1 kB/s, goes after all who have not, even after a newcomer.

**What stays.** Memory is still bounded. If the visitors of one server are together more than 256 MiB behind as it ends, `run` drops those for whom it finds no room, and exits 1. At that moment none has shown any reading for 60 s, so nothing tells them apart.

**Test.** `test_finished_answers.py`. Both cases fail on 0.5.0.
