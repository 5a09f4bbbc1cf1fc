# A new client waited minutes for a starved guard

**Found by** a model tester, on real processes.

**How it showed.** Two guards of 30 relays ran for 3 ms in each second. Of 1,200 new clients, 18 to 56 took over 45 s to say `ready`, and the slowest 135 s.

**Cause.** The guard answered now and then, so it was never silent. Nor was it held to be late, for four reasons. No visit was waiting. Hardly an echo was sent. The link's quickest round trip was itself timed in the stall, and three more were excused on top. And a guard that rations was excused outright.

**Fix.** `StartWatch` pings the guard once a colour's first stem has taken 2 s, at a client or a host. A kernel acknowledges for a program that does not run, so it takes the guard's distance from TCP.
From 5 s on, the next guard gets the usual trial if the pings have been overdue for 1.5 s in all, plus six of the line's round trips. No one ping counts for over 1 s, and the other links' cells excuse as much as they would take at 100 kbit/s.
A pool that has never worked also ends its rest when its guard changes: a refusal by the old guard cost up to 8 s.

**What failed.**

| Try | The slowest of 1,200 | A client's own line |
|---|---|---|
| Echoes, with the guard taken to be at most 150 ms away ([the patch](new-client-waits-for-starved-guard.patch), for 2a260991) | 7 and 11 s | All 12 on 300 ms and 256 or 512 kbit/s dialled more guards. It was in for an hour |
| Echoes, with up to 1 s excused, and the node's own cells | 18 and 21 s | Not tried. A guard that refuses the trunk returns no echo |
| Pings, in fixed rounds of 2.5 s | 12 s | Not tried |
| Pings, overdue for 1.5 s in all | 13 s, and the next 8 | None of those dialled. Three more than before did, of 12 on worse lines, whose queues hold one packet |
| That, plus six round trips, and 1 s for each ping | 12 s | None of 16 on those worse lines dialled. Before any change, 3 or more did |
| That, and the pool's rest ends | 8 s, and 11 s beside other work | |

Pings alone missed a guard whose *line* is starved, since any frame ends the wait. So a queue that TCP shows counts too, unless the node's other links meet it.

At first a round always lasted 6 s. Where guards of 1 Mbit/s rationed 200 new clients, those sent 22,000 pings, and owed fetches failed in a later flood. A round now ends once most of its pings have been prompt.
Even so, `flood-400-links` served 71 to 98% on three seeds, against 97 to 99% with no pings. So none is sent until the link's own round trip has shown a delay, and it serves 97 to 99%.

**Cost.** A node that starts behind a late guard shows its address to its second, and so does one that starts in an overload, if its guard's pongs are late too. A proxy's delay is never taken for the guard's, but that of a middlebox which answers TCP itself can be, if the first stem takes 5 s.

**Tests.** `ANewNode.LeavesAGuardThatHardlyRuns` and `LeavesAGuardThatIsShortOfPackets`. `DialsNoOtherGuardOverALongThinLine` and `DoesNotBlameItsGuardWhenVanguardsHoldUpItsFirstStem` hold what must not change.
