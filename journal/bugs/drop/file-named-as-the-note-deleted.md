# A file named `INCOMPLETE.txt` was confirmed, and deleted

**Found by** a model tester.

**How it showed.** With a message, the drop said "Received", printed its path, and removed it, 6 times of 6.

**Cause.** A whole tip removes [its note](tip-sent-again-is-doubled.md) by name, and a file could have that name. No release has had the note.

**Fix.** No file gets a note's name, as none gets a message's.

**Test.** `test_a_file_with_the_name_of_the_note_is_kept`, which failed without the fix.
