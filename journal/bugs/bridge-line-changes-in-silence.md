# A bridge's line changed in silence

**Found by** a model tester.

**How it showed.** Restored with a key missing or damaged, a bridge printed a new line and no warning. Its users had the old one.

**Cause.** Nothing recorded the last line.

**Fix.** `keys/line` records it, and the start that changes it warns.

**Cost.** One more file. A folder from 0.4.0 has no record until its first start.

**Test.** `test_bridge_keys.py::test_a_bridge_restored_without_a_key_says_that_its_line_has_changed`
