# Files of one name were stored twice after a restart

**Found by** a model tester.

**How it showed.** A form had two files called `image.jpg`, and was sent again after a restart. The second was stored twice if the disk had no attributes, or if an earlier copy of the name had been collected.

**Cause.** [The search for a part](files-alone-doubled-after-restart.md) tried only the first copy of a tagged name, and stopped at the first gap among the others.

**Fix.** A start lists the inbox once, and notes each name's later copies. The search tries those too. Listing it during an upload would show by its time how many files it holds.

**Cost.** Those names stay in memory. With no attributes, a file is compared with each copy from before the start that has its tag, name and size, so a sender of many such can make the drop read them all for each.

**Test.** `test_tips_under_way.py::test_nor_are_files_of_one_name`, of which three cases failed without the fix.
