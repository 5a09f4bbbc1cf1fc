# Files with no message were stored twice after a restart

**Found by** a model tester.

**How it showed.** A source sent a file, the drop restarted, and the same page sent it again. The inbox had `leak` and `leak (2)`.

**Cause.** After a restart a part was known only by the tag in its name, and only a message gives a tag.

**Fix.** Each file from the form carries its mark, a hash of its name and content under the form's ticket, as the attribute `user.part`. `KeptParts` looks for that among the copies of the name, and then compares the content. On a file system with no attributes the file gets the tag.

| Rejected | Why |
|---|---|
| Compare with any file of that name | The time that it takes would tell a stranger that the inbox holds a document |
| Keep the marks in the state folder | It would record when each tip came, after the tip was erased |
| A tag for every file | It renames what operators' scripts collect today |

**Cost.** Whoever has both a stored file and its ticket, from the history of a browser other than `browse`, can link them, as the tag already allowed for a tip with a message.
At first [a copy was not found past a gap](files-of-one-name-doubled.md).

**Test.** In `test_tips_under_way.py`, `test_files_alone_are_not_stored_twice_after_a_restart` and the two after it. All failed without the fix.
