# A repeated `service key` or `client key` printed a key that was not on the disk

**Found by** a model tester for disks and upgrades.

**How it showed.** The first run failed, or was killed, at the sync of `keys/`. The second printed the key, and a power cut then lost it.

**Cause.** A key file that existed was taken to be safe.

**Fix.** `load_or_create_key` syncs the folder of a key that it finds. A read-only medium that has no sync is let be.

That missed `serve`, `reload` and `service add`, which read a key that exists in another way, as the model tester for operators saw. They sync it if its address has no note yet.

**Considered.** Removing the file when the sync fails does nothing for a kill. The cost is one sync at a relay's start. A new folder whose own sync failed is not synced again.

**Test.** `test_failed_writes.py::test_a_key_is_not_printed_until_its_folder_is_synced`, and `test_a_host_gives_no_address_until_its_keys_folder_is_synced`.
