# A bridge line with a hidden space is accepted, and never works

**Found by** a model tester.

**How it showed.** A line was pasted with a no-break space at its end, or in its last gap. The client started and never connected, and `status` advised checking the connection.

**Cause.** Any word with `=` is passed on to the transport.

**Fix.** The line is read as it looks: any gap is a space, and what has no width is dropped. The start page's table of those characters now serves both.

**Test.** `test_bridge_lines.py::test_a_line_that_ends_in_a_no_break_space_works`, which failed without the fix.
