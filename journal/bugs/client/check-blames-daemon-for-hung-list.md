# `check` blames the daemon for a list whose publisher hangs

**Open.** It breaks E2: the error is late, wrong, and not the same by every way in.

**Found by** a model tester.

**How it showed.** A client started while the publisher of a list that it follows accepted requests and answered none. After 60 s, `check` of a name on that list said "the daemon in ... does not answer". The daemon was well, and other ways in succeeded at that moment.

**Cause.** A list's names [wait for its first fetch](stored-list-leads-to-withdrawn-address.md), which may take 60 s. The command also waits 60 s for the daemon, for that wait and the visit together.
So it is a race. A `check` that began as the client started lost it in 2 of 2 runs. One that began just after the publisher had been asked won it in 3 of 3, since its visit took 7 ms.

**Fix.** None was tried: it was found too late to try one out before the release. A longer patience would mend the message, but a visit that fails would still have its error after more than 30 s.

**Test.** `test_names.py::test_check_does_not_blame_the_daemon_for_a_list_that_hangs` is expected to fail. It freezes the name's host, so that the visit is slow and the race is always lost.
