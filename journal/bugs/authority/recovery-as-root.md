# Root could not hand a recovery entry to the package's authority

**Found by** a model tester of the operator's tools.

**How it showed.** `recovery draft` and `recovery sign` failed with "Permission denied".

**Cause.** The file for the daemon was root's, and private.

**Fix.** It is written as the folder's owner, as keys are.

**Cost.** None.

**Test.** `test_council.py::test_root_can_hand_a_recovery_entry_to_another_users_authority`.
