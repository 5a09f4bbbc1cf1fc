# On FAT, a power cut lost a confirmed tip or a new key

**Found by** a model tester.

**How it showed.** With the inbox on vfat, under User-Mode Linux, a cut up to 25 s after "Received" left it empty. A vault's new key had 0 bytes, and its ledger was the old one. On bindfs the tip was back in its hidden folder, and [the new sweep](../drop/unfinished-files-in-inbox.md) deleted it.

**Cause.** A file was synced, renamed, and then only its folder was synced. vfat writes a new entry's size and first cluster only at a sync of the file, and bindfs ignores a folder's.

**Fix.** Every file that is renamed into place is synced again under its new name.

**Cost.** One more `fsync` for each file that is replaced.

**Test.** `test_a_file_that_was_renamed_is_synced_under_its_new_name`, which failed without the fix, and the finder's three scripts with real cuts.
