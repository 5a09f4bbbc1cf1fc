# Renaming or linking a shared file reset its download

**Found by** a model tester who tried the fixes.

**How it showed.** No byte changed, but the download was reset, and its resume got 412.

**Cause.** The fix of [share-rewritten-in-place](share-rewritten-in-place.md) watched the time of change,
which a rename or a new link also moves.

**Fix.** `Version` keeps a digest of each block that was read. When only the time of change has moved, it reads those
again, and the version and its ETag stay if they match. That also replaces the exception for a file that lost a link,
which let a rewrite through.

**Considered.** Ignoring that time would miss a rewrite that restores the time of modification.

**Cost.** Each block is hashed as it is sent, and about 80 bytes are kept for each 256 KiB.

**Test.** `test_share.py::test_a_download_outlasts_the_renaming_of_its_file`,
`test_only_its_bytes_tell_a_new_link_from_a_rewrite`, `test_a_rewrite_that_puts_back_the_date_resets_a_download`.
