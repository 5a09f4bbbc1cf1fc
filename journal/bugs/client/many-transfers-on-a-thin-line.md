# Many transfers on a thin uplink were reset

**Found by** a model tester, as five bugs. The line has 1 Mbit/s up, and 8 or 16 down.

| How it showed, on real processes | Reset before | After |
|---|---|---|
| A host's backend starts to send to 220 streams at once, with no fault | 220, and 214 with 0.4.0 | 0 |
| A client receives 3 kB/s on each of 150, and its guard is killed | 69 | 0 |
| A host takes 150 uploads, and its guard is killed | 52 | 0 |
| A client's guard freezes while its 300 quiet sessions check their host's keys | 24 | 0 |
| A client has 16 downloads, and opens another connection in each session | None, but 15 or 16 fail, as `busy` | 8 fail |

| Cause | Fix |
|---|---|
| A quiet channel whose cells had waited kept its turn for 32 cells, so the last sessions heard nothing for over 45 s | A turn is a share of a bounded round. A channel that holds more than a burst is bulk after one |
| A circuit that its session had given up still sent 64 cells, ahead of all others | It drops them, unless they are few or fresh |
| Each session answered every few records with a whole cell. Those that had resumed filled the line, and a host starts no join while a crowd waits for it | While two circuits wait for the line, a transfer's acknowledgement waits for 24 records or 4 s. The far side can see that, so it begins with `fixes1` |
| A circuit queued up to 256 acknowledgements, and a request waited behind them | None follows another while a cell has waited there for 100 ms. That alone served none of the 16 |
| Acknowledgements that wait only while the line is full keep it just full, and TCP the other way is then slow | For 20 s more they wait 300 ms. The 16 downloads rose from 2.4 to 5.7 Mbit/s |
| Resumes waited in one list with sessions' lookups | They go first |

**What failed.** At first none followed a record either, so [an upload starved its session's download](../linux/upload-starves-its-sessions-download.md).

**Rejected.** To send all handshakes ahead of sessions would let a flood of joins stall open streams.

**Cost.** A client can take a held acknowledgement for [a broken path](../cli/stray-results.md#needless-visits-behind-a-slow-guard), and seek another.

**Left.** In the last case the uplink is still full. By reading, the rest is the link's own credit, which takes a cell for every 16, and the answer waits behind a session's first window in the relays.
`ManyTransfers.ToAClientCanKeepTheirSessionsFromOpeningMore` is expected to fail. A relay still sends the last cells of a circuit that has ended. A line carries only so many resumes in 45 s: the second case took over 30.

**Tests.** `ManyTransfers.*`, of which the first three were seen to fail without the fixes, and `LinePaceTest.ResumesGoAheadOfSessionsLookups`.
