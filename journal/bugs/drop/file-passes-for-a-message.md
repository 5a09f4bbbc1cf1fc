# A file could pass for a message

**Found by** a model tester.

**How it showed.** A file that its sender named `3fa9c2d1-message.txt` was stored under that name, with its escape sequences, though messages are safe to print.

**Cause.** Files and messages shared one form of name. A file named `message.txt` after a message became `TAG-message (2).txt` in the same way.

**Fix.** Such a file is stored as `TAG-file_message.txt`.

**Test.** `test_tips.py::test_no_file_passes_for_a_message`, whose four cases failed without the fix.
