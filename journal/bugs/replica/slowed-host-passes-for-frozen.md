# Open: a standby takes over from a host whose full line slows down

**Found by** a model tester, in five runs of six.

**How it showed.** A host's uplink fell from 20 to 1 Mbit/s. On real processes of 0.4.1, in one run each:

| Load | The standby |
|---|---|
| 16 downloads, and 4 visits a second | Took over within 2 s, served 16 visits, and gave way 2.3 s later. No visit failed, and no download was cut |
| 4 downloads, and 4 visits a second | Stood by |
| 20 visits a second | Stood by |

**Cause,** by reading. All of a host's circuits share one TCP connection to its guard. What was in flight at 20 Mbit/s needs seconds at 1, and all else waits behind it, so no point hears the host.
A visitor then turns to the standby, whose urgent check gets no answer in 1.5 s. A frozen host looks just the same, and its visitors are to be served within 3 s.

**No cure was built.** Nothing that reaches the standby in that time tells the two apart.

| Cure | Why not |
|---|---|
| Wait for the points to call the host unheard | That takes 3 s, and the silence lasted about 4. A point calls a host slow only after a late answer |
| Wait 6 s for a host that last said that it was loaded | A loaded host that freezes then keeps its visitors waiting twice as long, and any visitor can load it |
| The guard, which still gets bytes, says so | That word would pass along a circuit, and so be a mark |
| One point behind the host's second guard, on an idle connection | It should work, and is untried. But a visitor could then time that guard too |

Both hosts serve meanwhile, as they may whenever one finds the other silent.
