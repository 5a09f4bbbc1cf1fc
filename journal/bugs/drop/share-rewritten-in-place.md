# A download was half of one version and half of another

**Found by** the model tester who followed leads at the edge.

**How it showed.** `cp new report` during a download gave 2 MB of the old file and 38 of the new, as a whole
200.

**Cause.** The file was never looked at again after its size was taken.

**Fix.** After each read, and before the block leaves, the open file's size and times must be as they were.
Otherwise the stream is reset. A file that has only lost its name to another is sent to its end. Since the
kernel stamps files by a coarse clock, a download first waits until the last change is 20 ms old.

**Considered, and wrong guesses.** The note checks once, before the last block. The visitor would then hold a
mixed part, and could resume from it.

**Cost.** Stamps alone were both [too strict](share-cut-by-rename-or-link.md) and
[too lax](share-mapped-write-unseen.md), so the bytes are now compared too.

**Test.** `test_share.py::test_a_file_that_is_overwritten_resets_its_download`.
