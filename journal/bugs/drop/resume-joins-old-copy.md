# A resumed download could join an older copy to the shared file

**Found by** a model tester for clients.

**How it showed.** The files guide's `curl -O -C -`, typed beside last week's copy, kept that copy, added the new file's tail, and exited 0.

**Cause.** A range with no validator was served once [anybody had begun the file](known-a22-resume-changed-file.md). And the guide had `-C -` in the first download.

**Fix.** The page links to a name that holds the version, and a resume under the plain name is refused. [share-downloaders](../../share-downloaders.md) has the design.

**What failed.** The first fix served such a range if anybody's download of this version was cut or under way. That count never fell after a cut, so one cut let every visitor mix the file.

The second served it only if the same session had an unfinished download that was sent as far. It was wrong both ways. A visitor whose own download was cut could still
resume another, older copy, since that request is byte for byte a true resume's. And true resumes were refused under each new `run`, after a full disk, and for every seek.

**Wrong guess.** "A version in the URL says what is asked for, and not what the visitor holds." That is so for a folder or a query. In the last part of the path it also names the
file on the visitor's disk.

**Considered.** Sending the whole file fails curl, and wget joins its tail to the part. wget does that too if it is given a stale `If-Range`.

**The last case.** A program that resumed with `N-LAST`, under a name that is not in the table, still mixed. Every resume needs the file's last part, so an unknown program is now refused
any range that starts after the first byte and reaches the last. That also fails its fresh download in parts, with a 412 that names the link. A program that takes curl's, wget's or lftp's name is believed.

**Test.** In `test_share.py`, `test_an_older_copy_is_not_resumed_whatever_came_before` and `test_a_download_that_arrived_but_was_not_all_saved_is_resumed`;
`test_share_downloaders.py::test_a_part_is_resumed_and_an_older_copy_is_not`.
And `test_share_downloaders.py::test_an_unknown_program_does_not_resume_an_older_copy`.
