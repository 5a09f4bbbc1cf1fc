# `receive` dropped all that followed a false closing boundary

**Found by** a model tester who tried the fixes.

**How it showed.** A file with a line that began with the closing boundary was cut there, the next was lost,
and the answer was 200.

**Cause.** Whatever followed a closing boundary was ignored, as RFC 2046 asks.

**Fix.** The last file is kept only at the body's end, and anything but white space after the boundary gives
400.

**Cost.** A form with a real epilogue is refused.

**Test.** `test_receive.py::test_a_file_that_holds_the_closing_boundary_is_not_kept_in_part`.
