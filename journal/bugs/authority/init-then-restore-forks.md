# Restoring a key after `authority init` forked the roster

**Found by** a model tester of the operator's tools, on 0.2.0.

**How it showed.** An authority lost its disk. Its operator ran `authority init`, and then copied the old
`keys/` over the new. It voted at once, at heights that it had signed before.

**Cause.** `init` writes a record that says "never voted", and the record did not say of which key.

**Fix.** That record names its key, and is ignored beside another.

**Cost.** A new kind of stored file, `unused-key 1`. Records that 0.2.0's `init` wrote are still believed.

**Test.** `test_council.py::test_a_key_restored_over_a_new_one_does_not_pass_for_unused`.
