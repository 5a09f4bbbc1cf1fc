# `check` blamed the daemon for a list whose publisher hung

It broke E2: the error was wrong, and not the same by every way in.

**Found by** a model tester.

**How it showed.** A client started while the publisher of a list that it follows accepted requests and answered none. After 60 s, `check` of a name on that list said "the daemon in ... does not answer". The daemon was well, and other ways in succeeded at that moment.

**Cause.** A list's names [wait for its first fetch](stored-list-leads-to-withdrawn-address.md), which may take 60 s. The command also waits 60 s for the daemon, for that wait and the visit together.
So it is a race. A `check` that began as the client started lost it in 2 of 2 runs. One that began just after the publisher had been asked won it in 3 of 3, since its visit took 7 ms.

**Fix.** `check` and `fetch` blame the daemon only if it leaves a second question unanswered, which they put every 30 s. A frozen daemon is still reported after 60 s, which a longer patience would have lost.

**Left.** A name's first visit still waits for its list, so its error can come after more than 30 s.

**Test.** `test_names.py::test_check_does_not_blame_the_daemon_for_a_list_that_hangs` freezes the name's host, so that the visit is slow and the race was always lost.
