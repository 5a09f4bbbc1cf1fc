# A bridge's line changed in silence

**Found by** a model tester.

**How it showed.** Restored with a key missing or damaged, a bridge printed a new line and no warning. Its users had the old one.

**Cause.** Nothing recorded the last line.

**Fix.** `keys/line` records it, and a bridge refuses to start if its key or its transport's arguments differ. Deleting that file accepts a new line.
Another address or transport is the operator's own doing, and gets a warning. At first every change got only that.

**Cost.** One more file.

**Left.** A folder from 0.4.0 has no record until its first start, and only the transport knows which of its files make the line. `test_a_bridge_restored_from_release_040_without_a_key_takes_no_other_line` is expected to fail.

**Test.** `test_bridge_keys.py::test_a_bridge_restored_without_a_key_does_not_start_with_another_line`
