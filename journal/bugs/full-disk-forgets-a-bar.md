# A host with a full disk dialled a barred guard again after a restart

**Open.** A model tester saw it once, and it repeats on real processes.

**How it showed.** The host heard of the bar while it could write nothing, and was restarted. It then dialled that guard.

**Cause.** The bar is kept in `roster`, and its effect in `guards`. The host logs that it cannot write them, and tries again every 2 s.
If it ends first, it starts as one that was [off at the vote](crash-restores-lost-role.md).

**Not fixed.** Both cures were only weighed on paper. Deleting a file needs no room, but without `guards` a node draws all of them afresh, and without `roster` it still dials the addresses in `guards`.
Room that is set aside and written in place would be a new stored format, and does not help on file systems that copy on write.

**Test.** `test_keeping_pins.py::test_a_bar_that_met_a_full_disk_outlasts_a_restart` is expected to fail.
