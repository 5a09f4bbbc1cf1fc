# The guide's `wget -r` left out deep files

**Found by** a model tester.

**How it showed.** It exited 0 without the files that were four folders down.

**Cause.** wget follows five links by default.

**Fix.** The guide gives `-l inf`. Listing every file on the first page would cure it without that flag, but would make a large share's page unusable.

**Test.** `test_a_folder_is_mirrored`.
