# A bridge's line changed in silence

**Found by** a model tester.

**How it showed.** Restored with a key missing or damaged, a bridge printed a new line and no warning. Its users had the old one.

**Cause.** Nothing recorded the last line.

**Fix.** `keys/line` records it, and a bridge refuses to start if its key or its transport's arguments differ. Deleting that file accepts a new line.
Another address or transport is the operator's own doing, and gets a warning. At first every change got only that.

**Cost.** One more file.

**From 0.4.0.** Such a folder has no record, and only the transport knows which of its files make the line. But a transport that has files, and makes a further one before it is ready, was most likely restored without it.
So then, or if `node.key` had to be made, a bridge with no record refuses to start. It notes the line in `keys/line.new`, or its service manager's next try would find nothing missing. Renaming that file accepts the line.
An old `node.key` alone is no sign of an earlier line, since a first start that lacked obfs4proxy leaves one. So a backup with no `transport/` at all still gets only its warning.

The expected failure asked for the old line with its key gone, which nothing can give. It now asks for the refusal, twice, and for the old line once the key is back.

**Test.** `test_bridge_keys.py::test_a_bridge_restored_without_a_key_does_not_start_with_another_line`
