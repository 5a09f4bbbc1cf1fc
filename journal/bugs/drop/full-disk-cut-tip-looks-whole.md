# A tip that a full disk cut had no note

**Found by** a model tester.

**How it showed.** Another program filled the disk during an upload. The source got 507, and the message stayed alone, for good.

**Cause.** The note was written while the unfinished file still held its room.

**Fix.** That file is deleted first. If the note still fails, the upload's hidden folder stays, and the next start writes it.

**Test.** `test_a_tip_that_a_full_disk_cut_has_its_note`, which failed without the fix.

**Later.** If that tip was sent again, whole, [the next start called it cut](whole-tip-marked-incomplete.md).
