# No upload or key could be stored on NTFS or FUSE

**Found by** the model tester for use in the field, and the model tester for connectors.

**How it showed.** Each upload was taken whole, deleted and answered with 507. `service key` and `service
sign` failed with "Invalid argument".

**Cause.** Both relied on `RENAME_NOREPLACE`, which those file systems refuse.

**Fix.** One function, `rename_new`, serves both. Where the flag is refused it links and unlinks, which also
never replaces a file.

**Considered, and wrong guesses.** Links alone would fail on FAT, which has the flag. Claiming the name with
an empty file and renaming over it works everywhere, but a crash between the two leaves an empty key.

**Cost.** A file system with neither the flag nor links, such as exFAT through FUSE, still fails, with its
true error.

**Test.** `test_receive.py::test_a_file_system_that_takes_no_flags_in_a_rename`.
Expected to fail: `test_failed_writes.py::test_a_key_is_stored_on_a_file_system_with_no_links_and_no_flags_in_a_rename`.
