# A bridge that has lost `keys/` takes a new line in silence

**Found by** a model tester.

**How it showed.** With the rest of its state folder in place, it started with another line, logged no warning, and was healthy. All its users were shut out.

**Cause, as read.** The only record of the line is `keys/line`, which goes with the keys.

**Open.** No attempt has been made yet.

**Test.** `test_open_bridge_lines.py::test_a_bridge_that_has_lost_its_keys_folder_takes_no_new_line` is expected to fail.
