# A resumed download could join an older copy to the shared file

**Found by** a model tester for clients.

**How it showed.** The files guide's `curl -O -C -`, typed beside last week's copy, kept that copy, added the new file's tail, and exited 0.

**Cause.** A range with no validator was served once [anybody had begun the file](known-a22-resume-changed-file.md). And the guide had `-C -` in the first download.

**Fix.** The guide names `-C -` only for a cut download. Such a range is served only if a download of this version was cut, or is under way.

**Still open.** If another visitor's is, `-C -` over an older copy still gives a mixed file. Its request is byte for byte that of the visitor who was cut, and
sessions cannot be linked. Refusing both would leave curl and wget no way to resume.

**Cost.** A download that reached the visitor's machine whole, but not its disk, cannot be resumed. Nor can `-C -` confirm a whole copy: it gets 412 in place of 416.

**Test.** `test_guide_files.py::test_sharing`, `test_share.py::test_an_older_copy_is_not_resumed_after_a_whole_download`, and the expected failure
`test_an_older_copy_is_not_resumed_after_a_cut_download`. The first cost has one too: `test_a_download_that_arrived_but_was_not_all_saved_is_resumed`.
