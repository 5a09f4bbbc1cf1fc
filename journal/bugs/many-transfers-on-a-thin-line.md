# Many transfers on a thin uplink were reset

**Found by** a model tester, as three bugs. The line has 1 Mbit/s up and 8 down.

| How it showed, on real processes | Reset before | After |
|---|---|---|
| A host's backend starts to send to 220 streams at once, with no fault | 220, and 214 with 0.4.0 | 0 |
| A client receives 3 kB/s on each of 150, and its guard is killed | 69 | 0 |
| A host takes 150 uploads, and its guard is killed | 52 | 0 |

| Cause | Fix |
|---|---|
| A quiet channel whose cells had waited kept its turn for 32 cells, so the last sessions heard nothing for over 45 s | A turn is a share of a bounded round. A channel that holds more than a burst is bulk after one |
| A circuit that its session had given up still sent 64 cells, ahead of all others | It drops them, unless they are few or fresh |
| Each session answered every few records with a whole cell. Those that had resumed filled the line, and a host starts no join while a crowd waits for it | While two circuits wait for the line, a transfer's acknowledgement waits for 24 records or 4 s. The far side can see that, so it begins with `fixes1` |

**Rejected.** To send all handshakes ahead of sessions would let a flood of joins stall open streams.

**Cost.** A client can take a held acknowledgement for [a broken path](stray-results.md#needless-visits-behind-a-slow-guard), and seek another.

**Left.** A relay still sends the last cells of a circuit that has ended. A line carries only so many resumes in 45 s: the second case took over 30.

**Tests.** `ManyTransfers.*`. Each fails without the fixes.
