# A dangling link for its key made a bridge spin

**Found by** the model tester for use in the field.

**How it showed.** It printed nothing, wrote drafts of keys without end, and ignored SIGTERM.

**Cause.** It looped until a key could be read, though the link kept it from making one.

**Fix.** It draws a key of its colour, makes the file once, and otherwise names the link.

**Cost.** None.

**Test.** `test_bridge_keys.py::test_a_key_that_is_a_dangling_link_stops_a_bridge`.
