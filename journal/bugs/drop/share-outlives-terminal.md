# `share` and `receive` outlived their terminal

**Found by** the model tester for privacy, and the model tester for use in the field.

**How it showed.** Seconds after the window was closed, a new visitor still read the file.

**Cause.** Every daemon took SIGHUP as a reload.

**Fix.** These two stop on it, unless it was ignored when they started, as under `nohup`.

**Cost.** None.

**Test.** `test_share.py::test_the_address_ends_with_the_terminal`.
