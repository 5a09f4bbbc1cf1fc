# Open: two more ways for a mirror to keep an old file

**Found by** a model tester.

**How it showed.** `aria2c -c` and lftp's `mirror -c` exited 0 with old copies of the same size. So did `rclone copy`, after a write to a mapped page that was already dirty.

**Cause.** With `-c`, a file of the right size counts as complete, and no range is asked for. aria2 looks at nothing else, and lftp only at whether the date is later. The mapped write leaves no stamp, and `HEAD` goes by stamps.

**Fix.** None. The guide says to leave out `-c`.

**Untried.** Dates that rise from one `share` to the next would cure lftp, but must not show the sender's clock. Comparing every block at each `HEAD` would cure the mapping, but lets a request of a few bytes cost a read of the whole file. aria2's first request is the same with and without `-c`, so no server can cure it.

**Test.** Expected to fail: `test_a_continued_download_replaces_a_whole_old_copy`, `test_a_second_mirror_gets_a_file_that_changed_through_a_mapping`.
