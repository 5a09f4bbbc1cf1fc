# A bridge line with a hidden space is accepted, and never works

**Found by** a model tester.

**How it showed.** A line was pasted with a no-break space at its end, or in its last gap. The client started and never connected, and `status` advised checking the connection.

**Cause, as read.** Any word with `=` is passed on to the transport.

**Open.** No attempt has been made yet.

**Test.** `test_open_bridge_lines.py::test_a_line_that_ends_in_a_no_break_space_works_or_is_refused` is expected to fail.
