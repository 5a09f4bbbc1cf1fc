# Open: renaming or linking a shared file resets its download

**Found by** a model tester who tried the fixes.

**How it showed.** No byte changed, but the download was reset, and its resume got 412.

**Cause.** The fix of [share-rewritten-in-place](share-rewritten-in-place.md) watches the time of change,
which a rename or a new link also moves.

**Fix.** None yet. Ignoring that time would miss a rewrite that restores the time of modification. Hashing
what was sent, and reading it again after such a change, would tell the two apart. The old bug gave wrong
data, so its fix stays.

**Cost.** None.

**Test.** `test_share.py::test_a_download_outlasts_the_renaming_of_its_file`, which is expected to fail.
