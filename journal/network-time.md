# Network time, and following the roster

**The problem.** A client that picks the wrong period finds nothing, and one that picks an odd period
stands out. Wall clocks are often wrong, so the period comes from signed time.

"The newest signed time plus the time since, never going back" hides three traps.

- *A fast local clock.* Taking the later of the estimate and each entry ratchets: 100 ppm gains 8.6 s a
  day for ever. So an entry may pull the estimate back by a thousandth of the time since the last.
- *A late entry.* Restarting from each entry lets one that is an hour old stop the clock for an hour. The
  same thousandth bounds that.
- *A restart.* Adding the wall clock's advance to the stored time would let one wrong boot push network
  time years ahead, with no way back. So time goes on from where it was stored, and the wall clock only
  adds periods to try. It is tried both as it is and corrected by its last measured error, since a clock
  that is 30 minutes slow would otherwise never name the later period.

Taking the time from a guard was rejected. It is not signed, so a guard could send one client to an odd
period and have a directory watch for it.

A node whose clock *changed* for the worse while the authorities are down has no guess that is right. A client then
[takes the word of k directories](bugs/authority/known-a35-wrong-period.md), for one lookup.

One run on real processes, with 20 s periods and all four authorities killed for 55 s: 103 of 103 visits
worked on derived rings, and 28 of 28 in the 15 s after the authorities came back.

## The cost of following

At 3,000 relays and two rings (`bench/micro/roster_bench`, one loaded core):

| Update | Bytes | Time to verify and adopt |
|---|---|---|
| Snapshot | 754 kB | 5.2 ms |
| One entry that lists a relay | 628 | 0.72 ms |
| Four such entries | 1,468 | 0.75 ms |

Only the last entry's certificate and result are checked, because the hash chain covers the rest, so a
run of entries costs the same as one. That is what makes laziness pay. A client rests 10 to 20 s at full
size, which on paper is about three cells, or 200 bytes a second. The rest shrinks with the network, so
that on a small one, where each relay matters, a client hears of a dead relay at once.

Followers ask and the server holds the answer until there is news. Pushing would save half a round trip
when entries come back to back, but needs a queue for each follower. This way a slow one holds one part.
