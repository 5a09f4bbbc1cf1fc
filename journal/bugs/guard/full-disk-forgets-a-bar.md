# A host with a full disk dialled a barred guard again after a restart

**Found by** a model tester. It repeats on real processes.

**How it showed.** The host heard of the bar while it could write nothing, and was restarted. It then dialled that guard.

**Cause.** The bar is kept in `roster`, and its effect in `guards`. The host logs that it cannot write them, and tries again every 2 s.
If it ends first, it starts as one that was [off at the vote](../circuit/crash-restores-lost-role.md).

**Fix.** An origin reserves an empty file at its start, and keeps 20 bytes in that file's *name*: a height, a digest of its pins, and a bit for each pin that the roster
of that height bars, drops or leaves without its role. Until its roster has reached that height again, it neither uses those pins nor changes any.

**Considered.** Deleting a file needs no room, but without `guards` a node draws all of them afresh, and without `roster` it still dials the addresses in `guards`.
A block that is set aside and written in place needs a new one on a file system that copies on write, and a limit on file size refuses it too. A rename to a name of the same length
needs only metadata, for which those file systems keep a reserve.

**Cost.** One more name in the state folder, `unfit-…`. A disk that has turned read-only can record nothing.

**Test.** `test_keeping_pins.py::test_a_bar_that_met_a_full_disk_outlasts_a_restart`, `SeclusionTest.ABarOutlastsTheRosterThatBroughtIt`.
