# Empty files used up the disk's table of files

**Found by** the model tester for connectors.

**How it showed.** Five forms of empty files left no inode free, where 4,096 are to be kept.

**Cause.** Room was checked at a request's start and at each write. An empty file has no write.

**Fix.** `IncomingFile` checks room itself: for a file when it is made, and for bytes when they are written. A
request's stated length is no longer compared with the free disk, since that let any visitor measure it in 16
requests (the third part of a38).

**Cost.** An upload that cannot fit is refused when it gets that far, and not at once. A visitor can still
measure a nearly full disk by really filling it.

**Test.** `test_receive.py::test_a_form_of_empty_files_leaves_the_disks_table_its_reserve`,
`test_receive.py::test_a_stated_length_does_not_measure_the_free_disk`.
