# A client filled its own uplink, and then blamed others

**Found by** a model tester, as two bugs.

**How it showed.** On a 1 Mbit/s uplink, the death of a guard under 220 quiet sessions reset 118 to 168 of their streams. On the same line, about 155 of 200
visits that began at once got `no_quorum` from healthy directories.

**Cause.** Visits and resumes were paced by turns of the loop, which measures the processor. The link served all of them in turn, so none finished early, and all ran out of time together.

**Fix.** `LinePace` begins them in batches, and sizes each batch by how long the guard's echo stood behind the last.

| Real processes, one run each | Before | After |
|---|---|---|
| 220 sessions at 1 Mbit/s, reset | 118 to 168 | 0 |
| 80 at 400 kbit/s | 64 | 0 |
| 50 at 256 kbit/s | 50 | 0 |
| 200 visits at 1 Mbit/s | 39 to 47 served, the rest `no_quorum` or `timeout` at 30 s | 83 served, 117 `overloaded` at 7.5 s |
| 50 visits at 256 kbit/s | 3 served | 24 served, 26 `overloaded` |

**Rejected.**

- A `Turnstile`, as hosts use for their dials. A visit holds its turn until it ends, so eight dead or hostile services would hold up all others, and could time them.
- TCP's own round trip as the signal. A modem with a short queue hides the backlog in the socket.

**What failed.** The first form halved its batch under any long queue. Beside a transfer that keeps a second queued in the modem, that began one visit a second.
The queue that remains at a batch of one is now taken to be other traffic's.

**Cost.** A burst of N visits behind one guard waits up to log2(N / 8) round trips to the guard. A lone visit waits for nothing, and sends no more.

**Left.** The quiet sessions of such a client still ask for new circuits when their pings queue. The pace keeps those from filling the line.

**Tests.** `LinePaceTest.*`, `ThinClient.*`.
With the pace undone, five of the first fail, and so do the second's burst and its guard's death.
