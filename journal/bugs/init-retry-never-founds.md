# A repeated `authority init` left an authority that could not found its network

**Found by** a model tester for disks and upgrades.

**How it showed.** The disk filled between the key and `votes`. The second `init` exited 0, and a lone authority then waited for a recovery entry.

**Cause.** `votes` is written only for a new key, since an old one may have voted.

**Fix.** If `votes` cannot be written, the new key is removed. Nobody has seen it yet.

**Considered.** Writing `votes` first would close the gap for a kill too, but could overwrite the real record of a key that is only misplaced. After such a kill the authority still waits, and says why.

**Test.** `test_failed_writes.py::test_an_init_that_failed_half_way_can_be_repeated`.
