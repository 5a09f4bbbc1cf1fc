# A file that was changed through a mapping was sent half old and half new

**Found by** a model tester for clients.

**How it showed.** 12 MB of the old file and 48 of the new came as a whole 200.

**Cause.** `share` trusted the file's times, which a write to a page that is already dirty does not move.

**Fix.** Before the last block leaves, every block that was sent of this version is read again and
[compared](share-cut-by-rename-or-link.md). If all match, the file held them all at one moment.

**What failed.** At first that pass held the version's lock. A tester's requests for the last byte then stopped every download of
the file, and SIGTERM. Now one pass at a time runs beside the downloads, serves all who asked before it, and stops with its connection.

**Cost.** A file is read and hashed twice, so its first download pauses before its end, for two passes at most.
The part that a reset download leaves may be mixed, but cannot be resumed.

**Test.** `test_share.py::test_a_write_through_a_mapping_resets_a_download`,
`Versions.TheCheckBeforeALastBlockHoldsUpNoOtherDownloadAndCanBeEnded`.
