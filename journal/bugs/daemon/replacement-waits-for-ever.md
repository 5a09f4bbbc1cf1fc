# A replacement waited without limit for a frozen process

**Found by** a model tester, in the documentation.

**How it showed.** While the new process was frozen, the old one stored nothing, so `revoke` failed. While the old one was, the new one had no control socket.
A `restart` whose process never asked for the folder blocked every later one. One that failed said only "see their log".

**Cause.** Each side waited for the other's word or death.

**Fix.**

- The new process arms a kernel timer that kills it unless its loop runs. A lease would not do, since a process can freeze between its check and its write. Nor can the old one always signal it, as from another container.
- The new process no longer waits for the old. It takes its place by renaming its control socket over the other's. An old one that wakes to a closed connection looks at that file to learn whether it still has the folder.
- `restart` kills a process that has not asked within 30 s, and passes on the last error of one that fails.

**Limits.** Only the old process may tell systemd of the new one. If it is killed while frozen, systemd restarts the unit.

**Test.** In `test_replace.py`: `test_a_new_process_that_freezes_*`, `test_an_old_process_that_freezes_*` and `test_a_restart_that_fails_or_never_begins_says_why`.
