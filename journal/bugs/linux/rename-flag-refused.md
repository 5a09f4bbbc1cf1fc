# No upload or key could be stored on NTFS or FUSE

**Found by** the model tester for use in the field, and the model tester for connectors.

**How it showed.** Each upload was taken whole, deleted and answered with 507. `service key` and `service
sign` failed with "Invalid argument".

**Cause.** Both relied on `RENAME_NOREPLACE`, which those file systems refuse.

**Fix.** One function, `rename_new`, serves both. Where the flag is refused it links and unlinks, which also
never replaces a file. Where links are refused too, as by exFAT through FUSE, it takes a lock file in the folder, sees that the name is free, and renames.

**Considered, and wrong guesses.** Links alone would fail on FAT, which has the flag. Claiming the name with
an empty file and renaming over it works everywhere, but a crash between the two leaves an empty key.

**Cost.** The lock keeps out only our own writers: on such a file system, another program that makes the same name between the look and the
rename loses its file. That is why the lock does not replace the other two ways, and `receive` [no longer uses it](../drop/receive-overwrites-without-links.md).

**Test.** `test_receive.py::test_a_file_system_that_takes_no_flags_in_a_rename` and `test_a_file_system_with_no_links_and_no_sync_of_a_folder`;
`test_failed_writes.py::test_a_key_is_stored_on_a_file_system_with_no_links_and_no_flags_in_a_rename`.
