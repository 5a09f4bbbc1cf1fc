# A drop kept unfinished files among the tips, and a crash left no note

**Found by** a model tester.

**How it showed.** A job that moved the inbox's files took an `.incomplete-*` one too. Its source sent everything, and was then told that the receiver cannot write. A crash's 4 MB were still there after a restart, and its tip looked whole.

**Cause.** The unfinished file had a name in the inbox, nothing swept, and only the running process knew that a tip was not whole.

**Fix.** An unfinished file has no name (`O_TMPFILE`). Each upload has a hidden, locked folder, whose name gets the tip's tag before the message is stored. At its start a drop removes those that nobody has locked, and writes each one's `TAG-INCOMPLETE.txt`.

A hidden folder alone was rejected, since `find` and `rsync` go into it. So was the state folder, which may be on a disk that must never see a tip. A visible note from the start would be collected with tips that then arrive whole.

**Cost.** One more `fsync` for each file, and two for a tip with a message. Files still have names in the hidden folder on a file system without `O_TMPFILE`, and past the eighth of those that wait for their page's next question: each would hold a descriptor.

**Test.** The first three tests of `test_tips_under_way.py`, which failed without the fix, and `Arrival.ASweepTakesWhatACrashLeftAndSparesAnotherDropsUpload`.

**Later.** Another model tester found that [a whole tip could be marked as cut](whole-tip-marked-incomplete.md), and that [a collector could lose files on exFAT](collector-takes-empty-file.md).
