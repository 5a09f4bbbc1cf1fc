# A kill while a key was written left a secret beside it for good

**Found by** a model tester for disks and upgrades.

**How it showed.** `keys/NAME.key.XXXXXX` stayed after the command was repeated.

**Cause.** Each writer's draft has a random name, so that several can race, and nothing removed a dead writer's.

**Fix.** Drafts are named `FILE.unfinished-XXXXXX`, and whoever makes the file, or finds that it was made meanwhile, removes them all. On NFS and FUSE a draft can be left as
a second name of the key in use, and reading the key removes that. Until the command is repeated, any other draft of a key holds one that was never printed or used.
A draft from `service sign` holds real signing keys, and stays beside `--out` until that file is written.

**Considered.** `O_TMPFILE` is missing on FAT and NFS, where keys are often kept. Drafts of earlier releases are not removed, since their names look like an operator's `NAME.key.backup`.

**Cost.** The folder is listed once for each new key.

**Test.** `test_failed_writes.py::test_a_killed_writer_of_a_key_leaves_no_secret_once_it_is_repeated`.
Expected to fail: `test_failed_writes.py::test_a_killed_signer_leaves_no_signing_keys_under_another_name`.
