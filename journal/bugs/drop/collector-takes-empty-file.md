# On exFAT through FUSE, a job that collected the inbox lost files

**Found by** a model tester.

**How it showed.** A job copied an empty file, and then deleted the real one, whose source had been told "Received". On exfat-fuse 1.3.0, a tight loop that copies and deletes lost 714, 512 and 211 of 900 files.

**Cause.** With neither links nor `RENAME_NOREPLACE`, a name was taken with an empty file, and the real one was renamed over it.

**Fix.** Such a file system has two calls that make a name. An exclusive create shows a file that is not whole, and a rename [replaces another program's](receive-overwrites-without-links.md). So no name that another program might choose is safe.
There every file now gets its tip's tag, which is random. It is renamed once the name is seen to be free, under a lock on the inbox that orders the drops' own writers. The same loop then lost none, three times of three.

**Considered.** A lease on the empty file shows a reader that has it open, but not one that has copied it and is about to delete it.

**Cost.** On such a disk, `report.pdf` is stored as `TAG-report.pdf`.

**Test.** `test_receive.py::test_with_no_links_a_job_that_collects_the_inbox_loses_nothing`, which failed without the fix, and `test_with_no_links_no_file_of_one_tip_replaces_another`.
`test_a_file_system_with_no_links_and_no_sync_of_a_folder` expected `tip` and `tip (2)`, and now expects both with a tag.
