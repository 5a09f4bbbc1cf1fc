# A link swapped into a shared folder was followed

**Found by** the model tester for privacy.

**How it showed.** Another user who could write there had the sharer's private file served within 24 requests.

**Cause.** Each part of the path was checked, and the path was then opened again.

**Fix.** One `openat2` with `RESOLVE_NO_SYMLINKS` opens the whole path, and its descriptor is judged. A root
that becomes a link after the start is covered too.

**Considered, and wrong guesses.** Holding each root open, as the note suggests, would go on serving a shared
file's old version after an editor replaces it.

**Cost.** `share` needs Linux 5.6, and says so with the system's error. A listing opens each entry, and leaves
out those that cannot be read.

**Test.** `test_share.py::test_a_link_that_is_swapped_in_is_not_followed`.
