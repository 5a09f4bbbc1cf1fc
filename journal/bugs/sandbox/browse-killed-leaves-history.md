# A killed `browse` left its history

**Found by** the model tester for privacy.

**How it showed.** After SIGQUIT or SIGKILL the profile stayed, and named the site, even past the next `browse`.

**Cause.** Only a destructor removed it.

**Fix.** A confined browser's profile is a file system that is mounted only in its own namespace, and the
enclosure ends the browser when `browse` dies. An unconfined one's folder is locked, and the next `browse`
removes those that are not. SIGQUIT now stops `browse` as SIGTERM does.

**Cost.** A download must be saved outside the profile before another program can open it. SIGKILL leaves an
empty folder.

**Test.** `test_browse_leftovers.py::test_a_window_that_is_killed_leaves_no_history`.
