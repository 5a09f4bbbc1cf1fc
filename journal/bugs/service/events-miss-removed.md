# `events` missed a removal in its first half second

**Found by** the model tester for connectors.

**How it showed.** A program saw a service in `status`, and was never told that it had gone.

**Cause.** Events were the differences between looks half a second apart, and the first look came after the
removal.

**Fix.** A removal is announced where it happens, and every answer to `status` counts as a look.

**Cost.** None.

**Test.** `test_host_settings.py::test_events_report_a_removal_however_soon_it_comes`.
