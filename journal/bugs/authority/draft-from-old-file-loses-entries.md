# A draft from an old roster file dropped every later entry

**Found by** a model tester who tried the fixes.

**How it showed.** After a fork, all relays were at height 282. `recovery draft --from` a file of their branch at height 10 drafted on
height 10 without `--force`, and a later ruling was lost.

**Cause.** A chain keeps 256 headers, so the relays' head could not be seen to descend from the file's. The check for newer heads passed,
since theirs had been fetched.

**Fix.** Without `--force` it refuses while listed relays are on a higher head that neither contains nor contradicts the chosen one.

**Cost.** Keeping a branch that is over 256 entries below one that relays follow takes `--force`.

**Test.** `test_recovery.py::test_a_draft_from_a_file_that_is_far_behind_the_relays_is_refused`.
