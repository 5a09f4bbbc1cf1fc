# `receive` could overwrite a file that another program had just made

**Found by** a model tester, in the journal.

**How it showed.** On a file system with no links and no `RENAME_NOREPLACE`, with the rename delayed, a file that another program made under the upload's name was replaced.

**Cause.** It saw that the name was free and then renamed, under a lock that only our own writers take.

**Fix.** It takes the name with an exclusive, empty file, and renames over that. Any other program finds the name taken.

**Cost.** On such a file system, a crash between the two steps leaves the empty file beside the whole `.incomplete-*`. Neither was printed or confirmed.

**What stays.** Keys keep the lock. The empty file was tried for them: a `service key` that ran beside another read it and failed, in three runs of three. After a crash it would stop every later start, and nothing but Lanternhouse makes files in `keys/`.
`test_failed_writes.py::test_with_no_links_a_new_key_replaces_no_file_of_another_program` is expected to fail.

**Test.** `test_receive.py::test_with_no_links_a_file_that_another_program_makes_is_kept`.
