# `receive` could overwrite a file that another program had just made

**Found by** a model tester, in the journal.

**How it showed.** On a file system with no links and no `RENAME_NOREPLACE`, with the rename delayed, a file that another program made under the upload's name was replaced.

**Cause.** It saw that the name was free and then renamed, under a lock that only our own writers take.

**Fix.** It takes the name with an exclusive, empty file, and renames over that. Any other program finds the name taken. That [let a collector lose files](collector-takes-empty-file.md), and has been replaced.

**Cost.** On such a file system, a crash between the two steps leaves the empty file beside the whole `.incomplete-*`. Neither was printed or confirmed.

**What stays.** Keys keep the lock. The empty file was tried for them: a `service key` that ran beside another read it and failed, in three runs of three. After a crash it would stop every later start, and nothing but Lanternhouse makes files in `keys/`.
`test_failed_writes.py::test_with_no_links_a_new_key_replaces_no_file_of_another_program` is expected to fail.

**Test.** `test_receive.py::test_with_no_links_a_file_that_another_program_makes_is_kept`. Its other program takes the tagged name before the upload, and the plain one during the rename.

**In 0.5.0** keys need no rename there. The writer takes the name exclusively and writes into that file, while its whole draft stays beside it, locked. A reader waits for that lock, and after a kill it finishes the file from the draft. The folder's lock file is gone.
Each key is now read twice. A power cut that leaves other bytes than a part of the key is reported as damage, with the whole draft beside it.
The old test's other program overwrote whatever it found, which no writer can survive. It now creates its file exclusively, before each of the writer's calls in turn, and that test fails with 0.4.1. `test_with_no_links_a_killed_writer_leaves_no_damaged_key` has the kills.
