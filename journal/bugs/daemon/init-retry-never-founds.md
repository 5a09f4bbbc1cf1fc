# A repeated `authority init` left an authority that could not found its network

**Found by** a model tester for disks and upgrades.

**How it showed.** The disk filled between the key and `votes`. The second `init` exited 0, and a lone authority then waited for a recovery entry.

**Cause.** `votes` is written only for a new key, since an old one may have voted.

**Fix.** `votes` is written first. It names the key, so it means nothing until that key exists. `init` refuses a folder that has real votes and no key,
whose record it used to overwrite.

**Wrong guess.** At first the new key was removed if `votes` could not be written. That did nothing for a kill.

**Cost.** To get a new key in a folder that has voted, the operator must delete `votes`.

**Test.** `test_failed_writes.py::test_an_init_that_failed_half_way_can_be_repeated`, `::test_an_init_that_is_killed_at_any_sync_can_be_repeated`,
`::test_init_keeps_the_votes_of_a_key_that_is_misplaced`.
