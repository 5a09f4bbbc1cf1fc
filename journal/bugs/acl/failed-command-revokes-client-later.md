# A failed `allow` or `revoke` made a later command drop a client

**Found by** a model tester.

**How it showed.** `revoke alice` failed on a full disk. Much later an edit gave alice a new key. The next `allow` that met an edit erased her, and exited 0.

**Cause.** One list held both the names whose `revoke` can be repeated and those that an edit must not bring back. A failed command's name stayed in it for good.

**Fix.** They are two lists, and the second holds only the names that were shut out since the file last agreed.

**Test.** `test_a_command_that_once_failed_undoes_no_later_edit`, which failed without the fix.
