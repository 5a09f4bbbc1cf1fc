# A cap on a host's bandwidth

**The problem.** A host on a metered or shared line cannot limit what it sends. Past such a limit it should be `busy`, and never silent.

## At the links: not shipped

`serve --bandwidth`, passed to the limit that a relay's `Links` already has. [The patch](host-bandwidth.patch) applies to 53d0e950.
One run of each load, for 20 s, on real processes: 24 relays on loopback, four clients, and a new identity for each visit. The machine was very busy, so the times are rough.

| Cap | Load | Payload sent | Outcome |
|---|---|---|---|
| 200 kB/s | 8 downloads, and a 2 kB visit each second | 154 kB/s | All 20 served, the slowest in 0.16 s. The downloads resumed 8 times |
| 200 kB/s | 10 visits of 100 kB a second | 61 kB/s | 15 `busy`. Of 185 admitted, one had finished 40 s after the load ended. 292 resumes |
| 50 kB/s | 20 visits of 2 kB a second | 1 kB/s | 8 served, 392 `busy`. **The host left its guard as late** |

Nobody met silence, but it fails twice over. The queue forms inside the host's link, so its echoes wait there too, and visitors' load moved a guard, which no origin's own traffic may do.
And sessions take the queue for a broken path, so resumes and refusals use up the cap. `Capacity` learns from how long stems take, and quiet cells pass the bulk, so it admits far more than the line can finish.

## At the backends: shipped

`BandwidthCap` leaves the links alone, and holds back reads from backends and writes to them. So no queue lies on any path.

Each direction has one clock, which all loops share, and each byte puts it ahead by its cost. A session passes a turn of a 32nd of a second's bytes, from 2 to 16 kB, and then waits for the clock.
That is a round robin with no list of sessions. How far ahead the clock is gives the length of a round, and past half a second the host is `busy`. So a few endless downloads leave room, and 16 do not.
A turn is paid for afterwards, so a short page waits for nobody. All else that the links send is paid for too, which needs no estimate of padding or upkeep.

The same loads, on real processes on four quiet cores, three runs each:

| Cap | Load | Sent, by TCP's count | Outcome |
|---|---|---|---|
| 200 kB/s | 8 downloads, and a 2 kB visit each second | 203, 204, 208 kB/s | All 20 served, each in under 0.1 s. The downloads got 162 to 166 kB/s |
| 200 kB/s | 10 visits of 100 kB a second | 211, 212, 211 kB/s | 44, 44 and 43 served, the slowest in 15.8 s. The rest were `busy` within 7.5 s |
| 50 kB/s | 20 visits of 2 kB a second | 56, 58, 58 kB/s | 87, 87 and 88 served. The rest were `busy` within 7.5 s |
| 20 MB/s | 4 downloads, and 5 visits a second; one run | 20.6 MB/s | All served. The downloads got 17.1 MB/s |

No session resumed, and no guard was left. `CappedHost` runs such loads in the simulation, on a line of 1.5 times the cap. It passed 16 seeds of each there, and 16 at 1.15 times.

### What failed on the way

| Tried | Result | Now |
|---|---|---|
| A timer for each stream that waits | The first stream of a session got every turn, and the second no byte in 20 s | Streams keep their places in a queue |
| Charging all overhead, up to a debt of 2 s, and 2 kB for a new session | At 30 kB/s and 10 visits a second, **none** was served on real processes, and 29 to 36 of 250 in the simulation. Each `busy` took a cell of 1 kB, visitors try several times, and that alone filled the cap | Overhead is charged half of the cap at most, a session costs 6 kB of the measured 7.4, and a capped host batches its refusals. Together: 52 of 200, and 62 to 64. We did not measure them apart |
| A relay's least rate, 10 kB/s | Refusing 10 visits a second took the host to 28 kB/s | The least is 50 kB/s |

Not tried: dividing the cap among the loops, which would give a private service only the first loop's part; and a turn for each stream, by which one page with many parts would make the host busy.

### What is left

- Received bytes count only as they reach the backend, so an upload's first window arrives at the line's speed.
- 16 slow sessions cost an attacker little more than the cap itself, and keep others `busy`. No work is asked of a session that is already in.
- All services share the cap, whatever their colours, as they share the line, though [a crowd at one leaves a little room at the others](bugs/backend/cap-locks-out-ssh.md). It is now far cheaper to fill, and so to link two of them. The threat model says so.

### Several loops

A model tester found that `--shared --loops 4 --bandwidth 100kB/s` told 160 of 163 visitors `busy`, at 4 visits of 1 kB a second. Each loop charged its overhead up to half of the cap, so three that only refused kept the clock ahead for good.
The loops now have one account of overhead between them. The same script then served all 147, and sent 32 kB/s: one run, on a busy machine. `CappedSession.TheOverheadOfAllLoopsTogetherTakesHalfOfTheCapAtMost` failed before.
