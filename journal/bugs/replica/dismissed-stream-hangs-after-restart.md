# Streams of a host that was once frozen hung at its restart

**Found by** a model tester who tried the fixes.

**How it showed.** A lone host was frozen for 6 s and served on. When it later crashed and restarted, streams
from before the freeze hung for 45 s. 0.2.0 reset them in 0.2 s. So did streams hang after a second signal cut a drain short.

**Cause.** Since [known-a33-woken-host](../client/known-a33-woken-host.md), a host that wakes sends Drain. That meant both "open no more streams" and
"resume only with me", and could not be taken back. A second signal stopped the host before its goodbyes had left.

**Fix.** The second meaning has its own frame, WayBack, which the host takes back when it serves again. A second signal ends the drain as its time limit does.

**Cost.** The wire changes. A second signal takes 0.25 s if there are visitors, and a third stops at once. If a host is killed while it drains or stands by, its
streams are still reset only after 45 s, since a client cannot tell that from a broken path.

**Test.** `test_winding_down.py::test_a_restart_resets_the_streams_of_a_host_that_was_once_frozen` and
`::test_a_second_signal_resets_the_streams_that_were_draining`.
