# The daemons' unit hid files that they read

**Found by** a model tester.

**How it showed.** A packaged host never wrote `points/`, so each restart began afresh. A packaged drop refused every tip if its inbox was a ramfs.

**Cause.** `ProcSubset=pid` hides the boot's id and `/proc/meminfo`. No test compared the unit's settings with what the code opens.

**Fix.** The unit no longer has that setting. Other users' processes stay hidden.

**Cost.** A daemon can read the machine's own files under `/proc`, as any user can.

**Test.** `test_package.py::test_each_units_command_signals_readiness_and_keeps_to_its_filter` now checks each path that a daemon opens against what its unit hides. It failed without the fix.
