# `browse` did not start from a closed folder

**Found by** a model tester who tried the fixes.

**How it showed.** After `su alice` in `/root`, `browse` failed with "cannot enter".

**Cause.** Joining the enclosure's mounts moves a process to their root, and failing to go back was always
fatal.

**Fix.** A browser then starts in `/`.

**Considered, and wrong guesses.** `run` refuses such a folder too, and the first fix let it start in `/` as well.
But a program's relative paths would then name the wrong files. Keeping the folder by its descriptor would lead
through `..` to the machine's `/run`.

**Cost.** None.

**Test.** `test_enclosure_surroundings.py::test_only_browse_starts_from_a_folder_that_is_closed`.
