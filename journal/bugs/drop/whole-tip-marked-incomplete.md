# A start marked a whole tip as incomplete

**Found by** a model tester.

**How it showed.** A tip was sent again, whole, while a stalled try was still open, or after a full disk had cut one. The next crash or start wrote its `INCOMPLETE.txt`.

**Cause.** Each try had its own hidden folder with the tag in its name, and a whole try could bar the note only in memory.

**Fix.** All tries of a tip share one hidden folder, whose name follows from the tag. Each has an entry in it until its end is recorded, and a whole try removes it all. Earlier releases' folders are swept as before.

**Rejected.** Searching the inbox for the other tries takes a time that shows how many files it holds.

**Cost.** A tip with a message makes two more folders while it lasts.

**Test.** In `test_tips_under_way.py`, `test_a_crash_does_not_call_a_tip_cut_that_was_sent_again` and `test_a_start_does_not_call_a_tip_cut_whose_note_had_found_no_room`, which failed without the fix. `Arrival.ATagIsLeftToTheSweepUntilATryIsWhole`.
