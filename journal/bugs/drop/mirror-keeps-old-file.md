# Two more ways for a mirror to keep an old file

**Found by** a model tester.

**How it showed.** `aria2c -c` and lftp's `mirror -c` exited 0 with old copies of the same size. So did `rclone copy`, after a write to a mapped page that was already dirty.

| Case | Cause | Fix |
|---|---|---|
| aria2 | It takes a file of the right size for whole, and asks for no range | A `Digest` under the plain name. It checks its copy, and fetches again. With `-x4` it then gets 412 |
| lftp | The same, if it knows the size and its copy's date is the later | Neither the list nor `HEAD` gives it a size, so it goes by the date alone |
| The mapping | Only the write that dirties a page leaves a stamp | Dirty pages are written out before such a program is answered, so the next write stamps. Outside ext4, XFS and Btrfs, the blocks are compared instead |

Only ext4 and tmpfs were run.

**Found on the way.** lftp read the list's "12.0 MB" as exact, and with `--ignore-time` cut the file there and exited 0.

**What failed.** A chunked answer hides the size from aria2. It then leaves the old copy or part, saves under another name and exits 0. It does that with any server if its copy is the longer.

**Cost.** aria2's first request for a version waits for two reads of the file, which a retry continues. Where blocks are compared, a short request costs a read of the file, one at a time for each file.

**Open.** `mirror --ignore-time` has nothing left to go by, and keeps any file that it has. An exact size would mend that, and bring back the fault of `-c`.

**Test.** In `test_share_downloaders.py`: `test_a_continued_download_replaces_a_whole_old_copy`, `test_a_continued_mirror_replaces_an_old_copy_and_keeps_a_right_one` and
`test_a_second_mirror_gets_a_file_that_changed_through_a_mapping`. All failed without the fix. `test_a_mirror_that_ignores_dates_replaces_a_copy_of_another_size` is expected to fail.
