# A bridge that has lost `keys/` takes a new line in silence

**Found by** a model tester.

**How it showed.** With the rest of its state folder in place, it started with another line, logged no warning, and was healthy. All its users were shut out.

**Cause.** The only record of the line is `keys/line`, which goes with the keys.

**Fix.** A bridge that has a stored roster and no keys has run before, so it refuses to start, and says how to take a new line. That needs no new file, so it holds for a folder of 0.5.0 too.

**Test.** `test_bridge_lines.py::test_a_bridge_that_has_lost_its_keys_folder_takes_no_new_line`, which failed without the fix.
