# Open: streams of a host that was once frozen hang at its restart

**Found by** a model tester who tried the fixes.

**How it showed.** A lone host was frozen for 6 s and served on. When it later crashed and restarted, streams
from before the freeze hung for 45 s. 0.2.0 reset them in 0.2 s.

**Cause.** Since [known-a33-woken-host](known-a33-woken-host.md), a host that wakes dismisses its sessions,
and a dismissed session resumes only with the host that holds it.

**Fix.** Not attempted. The host would have to take the dismissal back once it finds no successor. The old bug
let two backends take writes, so its fix stays.

**Cost.** None.

**Test.** `test_winding_down.py::test_a_restart_resets_the_streams_of_a_host_that_was_once_frozen`, which is
expected to fail.
