# Behind a slow guard, a live host was `offline`

**Open.**

**Found by** the fault tests ([thin lines](../thin-lines.md#when-the-thin-line-is-the-guards)), and again by the model tester for overload.

**How it showed.** With the host's guard at 20 kB/s and 6 visits a second, 83 of 120 were told `offline`.

**Cause.** The queue is the guard's, where the host can neither see it nor put its answers first. One join and its stem take about a second
of such a line, and the host may have 8 under way however late its echoes are. A point says gone after 3 s of silence, and ends the
registration after 6. From then on it truly has no host, and the dial to mend that joins the same queue.

**Wrong guess.** After [bounded dials](many-services-never-return.md), and with a client that withholds `offline` while an attempt waits, three
runs of four had only pages and `busy`, which looked like most of a cure. But a late pong can move the host to a standby. With the standbys out of reach,
five runs of five told 40 to 89 visits of 90 `offline`.

**Not tried.** Fewer joins while echoes are very late. By our estimate, the first second's joins and stock of stems already make over 6 s
of queue, before any echo is back. Leaving the guard lets a visitor move the host, and a point that calls a silent host busy blocks a standby.
A cure probably needs a third answer, "registered but unheard", and a registration that outlasts the silence. That changes the wire, and
how a woken host learns that it was away.

**Test.** `test_slow_relays.py::test_a_host_behind_a_slow_guard_serves_or_is_busy`, which is expected to fail.
