# A host that had lost its guards did not say so for an added service

**Found by** the model tester for the operator's tools.

**How it showed.** Restored from `keys/` and started with `--empty`, it gave no warning when the old name was
added.

**Cause.** Only the services of the start were looked at.

**Fix.** Every service that is installed is, unless its key was made since the start.

**Cost.** None.

**Test.** `test_host_settings.py::test_new_guards_for_an_old_key_are_reported_when_it_is_added`.
