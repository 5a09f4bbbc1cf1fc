# A resumed download could join an older copy to the shared file

**Found by** a model tester for clients.

**How it showed.** The files guide's `curl -O -C -`, typed beside last week's copy, kept that copy, added the new file's tail, and exited 0.

**Cause.** A range with no validator was served once [anybody had begun the file](known-a22-resume-changed-file.md). And the guide had `-C -` in the first download.

**Fix.** The guide resumes with `If-Match`, which `share` now honours. Firefox sends it too, and was taken for naming no version. A range with no validator
is served only if the same session's last download of this version is unfinished, and was sent at least that far (`Downloads`).

**What failed.** The first fix served such a range if anybody's download of this version was cut or under way. That count never fell after a cut, so one cut let every visitor mix the file.

**Still open.** A visitor whose own download was cut can resume another, older copy, if that is no longer than what was sent. The request is byte for byte that of a true resume.
Only refusing every range with no validator is exact. That would also end wget's own retries, and every plain `curl -C -`.

**Considered.** A version in the URL says what is asked for, and not what the visitor holds. Sending the whole file fails curl, and wget joins its tail to the part.
wget does that too if it is given a stale `If-Range`, so the guide has `If-Match`.

**Cost.** A range with no validator gets 412 in a new session, and so under each new `run`. So it does ahead of what was sent, as when a media player seeks,
and after a download that reached the visitor's machine whole, but not its disk. Nor can `-C -` confirm a whole copy: it gets 412 in place of 416.

**Test.** `test_guide_files.py::test_sharing`. In `test_share.py`, `test_an_older_copy_is_not_resumed_after_*`, `test_a_copy_is_not_resumed_past_what_was_sent` and
`test_any_session_resumes_the_version_that_it_names`. `test_an_older_copy_is_not_resumed_after_ones_own_cut_download` and
`test_a_download_that_arrived_but_was_not_all_saved_is_resumed` are expected to fail.
