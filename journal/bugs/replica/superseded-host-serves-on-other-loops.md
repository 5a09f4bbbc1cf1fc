# A superseded host served on its other loops

**Found by** a model tester.

**How it showed.** `status` said that it served nobody, while 8 to 11 of 12 streams went on.

**Cause.** Only the loop that saw the later keys stopped.

**Fix.** The first loop takes a superseded service from the others.

**Test.** `test_no_loop_serves_once_the_first_has_seen_later_keys`, which failed without the fix.
