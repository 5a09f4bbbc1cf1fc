# A window that follows the delay that it causes

## The problem

A session kept in flight what its path delivered in a round trip and 2 s. All of that stood in the relays' queues, where nothing can pass it or take it back.
A call beside a download took 1.3 s longer at 16 Mbit/s, and 7 to 20 s longer at 1 Mbit/s. With 16 downloads on a thin line, new connections timed out.
When a line slowed during a video, the next page waited 36 s.

TCP and the relays' fair queues already share out each link. So a window that is too large harms only its own session, and one that is too small leaves the line idle.

## Two designs

| | Delay target (**chosen**) | [Model of the path](delay-window-model.patch), as in BBR |
|---|---|---|
| Size | The rate, times the least round trip and a queue of 100 ms | The best rate of ten rounds, times the least round trip of 10 s, and 50 ms |
| Shrinks | When a longer queue has stood for a whole round | When the best rate expires |
| Grows | By the pace at which a burst arrives, while no queue stands | By 2.89 a round at first, then by a quarter in one round of eight |
| Others' queues | Allowed for, once a cut has failed to lower the delay | Join the least round trip when it expires |

Both have the same first window and lanes. The model has no pacing and was not tuned, while the other had six revisions.

Simulated, with cubic and a round trip of 0.39 s, on a seed that was not tuned on. A cell has the transfer's Mbit/s and the p95 of the call's added delay in seconds, from 10 s on.

| The client's line, Mbit/s | Before | Delay target | Model |
|---|---|---|---|
| 0.128, with 2 messages a second | 0.06; 35 | 0.07; 0.64 | 0.08; 0.90 |
| 1, with 50 | 0.45; 19.7 | 0.70; 0.08 | 0.61; 0.48 |
| 16 | 13.1; 2.01 | 13.3; 0.06 | 12.5; 0.21 |
| 50 | 42.1; 2.02 | 41.7; 0.07 | 40.2; 0.21 |
| An upload at 2 | 1.51; 0.64 | 1.27; 0.08 | 1.18; 1.32 |
| 16, with 0.3% loss | 2.7; 0.84 | 3.0; 0.64 | 3.0; 0.80 |
| 16, and 600 ms away | 11.4; 1.36 | 11.6; 0.11 | 11.1; 2.57 |
| The 10 s after a jump from 2 to 50 | 27.7; 0.39 | 32.2; 0.06 | 14.2; 0.24 |
| With no call: the same jump | 27.0 | 22.4 | 9.3 |
| 1,000: seconds for 1 MiB; 5, 50 and 200 MB | 0.64; 1.24, 2.46, 5.98 | 0.64; 1.24, 2.46, 5.98 | 0.64; 1.36, 2.56, 6.12 |
| The same 5 MB, beside a call | 1.20 | 2.70 | 1.90 |
| 16 sessions on 16 and 1: the least share over the greatest | 0.78 | **0.11** | 0.58 |

On real processes, with BBR, on a busy machine and one run each. These are of the third revision, and the cells are as above.

| The client's line, Mbit/s | Before | Delay target |
|---|---|---|
| 1; 16; 50 | 0.50; 20.2 / 12.7; 1.61 / 40.3; 1.33 | 0.45; 0.34 / 12.6; 0.25 / 39.5; 0.26 |
| 16, with 1% loss | 12.7; 1.72 | 12.1; 0.36 |
| With no call, beside TCP with cubic; with BBR: ours, and the rival's | 5.7, 8.8; 6.0, 8.3 | 5.3, 9.3; 5.8, 8.5 |
| Four sessions: the least share over the greatest | 0.85 | 0.65 |
| 8, with an MTU of 1,500 between relays | 6.37 | 6.24 |

The model, in a later run, gave 0.45; 0.45 at 1 and 38.7; 0.25 at 50, beside the other's 0.44; 0.12 and 39.1; 0.26.
On the first three lines the call's median grows by 0.06 to 0.10 s. Its p95 misses 0.15. We take that to be BBR, which stops each busy link for 200 ms in every 10 s, but did not trace it.
Either end may run 0.4.1: the rates are the same, and the direction that it sends has the old queue.

## The first window

No window can know its path in the first round trip, and the hops' credit lets the whole first MiB in within it. A smaller guess costs every page a round trip or two.
A client could name its line's rate, but that would mark it across identities. So the guess stays, and three things bound its harm.

| Change | Gain by itself |
|---|---|
| Beside a conversation the guess is 16 records, and the queue 50 ms | The call's worst delay as a download begins at 1 Mbit/s falls from 8.6 s to 0.13 to 0.3 s. A download of 5 MB beside it takes 1.5 s longer on a fast path |
| New connections leave a backlogged session | On real processes, the next page after the fall from 50 to 2 Mbit/s comes in 2.8 s, as a stranger's does, and not 11.6 |
| A client leaves a queue that is all for streams that it has reset, and the host purges | The chat beside that video is answered in 1.5 s, and not 11.6 |

The last is needed because a full 50 Mbit/s path holds 1.9 MB with no queue at all, which is 9 s at 2 Mbit/s. If the video goes on, the chat still waits 11 s.
A frame that skips void records would save the new circuit, but not the queue in the relays. Renumbering needs only a promise that an old host can step over.

## What went wrong

- **Two windows behind one queue each took the other's for foreign,** and climbed to 3 s. Now a delay is excused only if it is steady, the window then at most doubles, and bursts are not timed meanwhile.
- **A lost packet made the window leap.** What had piled up behind it arrived at once, and passed for a fast burst: 6,062 records in flight where 1,700 fit. A burst now counts as no faster than it left.
- **Cuts were judged by the window, and not the flight.** Behind a host's thin line the hops' credit held the flight lower, so no cut showed, and a 16 s queue was excused.
- **A second circuit doubled a backlog.** Behind the same line it took half the rate, for records that could not be used yet. It now runs at most four windows ahead.
- **The ramp was a tenth slower on real processes,** though not in simulation. Where the hops' credit spread the first flight out, no burst came, and the window only doubled.
  Until its first cut it now allows four times any flight that met no queue. At 50 ms, 32 MiB took 2.59 to 2.73 s without that, 2.31 to 2.51 with it, and 2.45 to 2.73 with no window at all. The table above is from before.
- **A least window of 8 starved sessions.** A receiver whose uplink is full waits for 24 records, or 4 s. Of 16 sessions on such a line, the least share over the greatest was 0.02, and with a least window of 32, 48 and 72 it was 0.18, 0.27 and 0.39.
  It is now 48, which is 3 s at 128 kbit/s, and 8 only beside a conversation, or on a second circuit, where 48 failed `Striping.ASlowerSecondCircuitCostsLittle`. The table above is from before this too.
- **A false alarm cancelled the search** for the circuit that was to replace a clogged one. That search is now its own.

## Sharing a line whose uplink is full

Of 16 downloads on 16 and 1 Mbit/s, the slowest got a quarter of the quickest's rate, where 0.4.1 gave it a half. There were two causes.

- **A held acknowledgement looked like a queue.** It frees 24 records at once, and the last of that burst waits 0.2 s behind the first, at any window. So windows sank to their least, and luck decided which had that delay excused.
- **Some sessions had two circuits, and so two shares** of the guard's link. That is why 0.4.1 gave only a half.

| The least share over the greatest, simulated on four seeds | |
|---|---|
| Before; 0.4.1's window | 0.22 to 0.27; 0.49 to 0.58 |
| A queue that grows by half, or all, of others' delay | 0.19 to 0.30; 0.21 to 0.42 |
| Others' delay is forgotten four times more slowly | 0.19 to 0.35 |
| A least window of 96, which doubles the wait on the thinnest lines | 0.41 to 0.51 |
| Allowing for one gap between acknowledgements; **for two** | 0.24 to 0.42; 0.40 to 0.53 |
| **No second circuit while the link to the guard shows a queue** | 0.23 to 0.33 |
| Both | 0.47 to 0.84 |
| **Both, and the queue is looked for again when that circuit has come.** Eight new seeds | 0.57 to 0.80, and 0.4.1's 0.40 to 0.56 |

On those eight, 16 new connections were all open in 1.5 to 3.3 s, and with 0.4.1's window in 1.8 to 12.5. The first 50 ms of the two gaps are not allowed for, so an ordinary path is as it was:
with them, strangers' p99 beside transfers was higher on three simulated seeds of four.

In 2 runs of 120, a session still had two shares. In the one that we traced, the link's queue had drained for a second, and both looks fell within that. So a session now remembers a queue for 3 s.

## Until `steady` starts

A peer can measure a window, so the new one told it the release. So did the order of streams, the gentleness beside a chat, a new session beside a backlog, the answer to Purge,
and what a client still held after it had moved.

| Option | Why not |
|---|---|
| Call it a fix of a stall, which waits for no start | Any download shows it, with no fault provoked |
| Give the new window the old queue of 2 s | The ramp, the least size and the cuts would still differ |
| **Keep 0.4.1's window and order for a session that begins before the start** | Built: `LegacyWindow`, and about 25 lines that choose it |

`legacy_test.cpp` notes every 50 ms how many cells each end has sent and how many bytes each stream has, in four scenes. Its expected digests come from the same file linked with 0.4.1's libraries, and ours match them.

## A request with its Open

A request in hand stayed back for a round trip if the host had been silent for 10 s. That was [a fix](bugs/client/first-request-after-host-loss.md): if the host lost power and was replaced, a request that has left
may have arrived, cannot be sent again, and fails. Nothing that the client can learn tells "never arrived" from "arrived, and then the host died".

| Option | Why not |
|---|---|
| Ping idle sessions | It costs several visits' packets for each |
| Count on the guard to close a dead host's circuits | It pings only relays. In simulation the session still stood after 115 s. Closing sooner would also cut a host that has only paused |
| Send it again if the successor began before the request left | The old host may have been alive, and cut off from all but this session |
| Drop the limit for every request to a lone host | The HTTP proxy would show an error page for a risk that its user never took |
| **Drop it for a lone host, if the application wrote before its reply** | Built. Such an application has accepted the doubt, as with early data and with Tor |

The word on the host's keys lasts 2 minutes, which bounds both the gain and the risk. A browser's plain requests still take 0.71 s after 10 s of silence.

## Not cured

`Resume.AQueueCanPassForABrokenPath` asks that 1.2 s of total silence start no search. `Resume.OldCircuitServesUntilANewOneWins` asks the opposite of the same steps, and a frozen relay is found by that silence. No window changes this.
In simulation, with 30 downloads behind a guard of 300 kB/s, neither window multiplied the visits. Where the guard declares that rate, 2 of 554 visits fail, and 21 of 545 did. Where it does not, about half fail with either.
