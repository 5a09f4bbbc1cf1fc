# `connect` exited 0 for a second upload that `receive` dropped

**Found by** a model tester.

**How it showed.** Of two requests in one write, only the first was stored.

**Cause.** All of the last read counted as accepted.

**Fix.** What follows the request does not, unless it is white space.

**Test.** `test_a_second_upload_on_one_connection_to_receive_is_lost`, which failed without the fix.
