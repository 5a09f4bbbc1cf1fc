# A kill while a key was written left a secret beside it for good

**Found by** a model tester for disks and upgrades.

**How it showed.** `keys/NAME.key.XXXXXX` stayed after the command was repeated.

**Cause.** Each writer's draft has a random name, so that several can race, and nothing removed a dead writer's.

**Fix.** A new file is written with no name (`O_TMPFILE`), synced, and linked into place. A kill leaves the whole file or nothing.

FAT, NFS and FUSE have no unnamed files, and keys are often kept there. So there:

- A key has one draft, `FILE.unfinished`, whose writers take turns by a lock on it (`LockedFile`). Whoever gets the lock on a draft that it did not make
  removes it. Until then it holds a key that was never printed or used. A draft that was left as a second name of the key goes when the key is read.
- `service sign` writes straight into `--out`, since its keys are real from the start, and a stick is its usual target. A kill leaves a part under the name
  that the operator chose, which a host refuses by its checksum.

**What failed.** The first fix kept the random names, and listed the folder for them at each new key, and at each reading of a key with two links.
That is quadratic: 10,000 keys took 145 s to make, and after `cp -al keys backup` a reload of 9,000 stalled the loop for over two minutes.
It also left real signing keys in a draft. `O_TMPFILE` had been passed over because sticks lack it, and by itself it would have cured nothing there.

**Considered.** A lock on the folder needs no second look at the name. But a daemon holds that lock on its state folder while it runs, and over NFS it binds one machine only.

**Cost.** A third sync for each new file, since the link changes the file's own count of links. Drafts that 0.3.0 left are no longer removed.

**Test.** In `test_failed_writes.py`, `test_a_killed_writer_of_a_key_*`, `test_a_killed_signer_leaves_no_signing_keys_under_another_name`
and `test_a_key_is_made_and_read_without_listing_the_others`.
