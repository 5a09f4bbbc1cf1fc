# Stream windows and the memory behind them

## The problem

Tor moves 1.05 MB/s on one stream with 50 ms links. We want 20 MB/s over a 350 ms round trip, which is 7 MB in
flight, and a whole MiB in the first round trip. Yet 100 stalled readers must not grow a process without end
or slow anyone else, and a hostile peer must not be able to make us hold much.

Circuits push back by credit on each hop, so windows here protect only the two ends. There is no congestion control.

## Two counts, not one

An acknowledgement says that a record has arrived, and frees the sender's copy. Credit says that the
application has read, and lets the sender go on. With one count for both, a stalled reader would pin its data
at both ends, and fill the session's log so that its other streams stop. With two, it costs the receiver one
window and the sender nothing.

Tor needs acknowledgements that prove receipt, because a false one makes the sender pour data into relays. Ours
carry no proof. Relays are bounded by their own credit, a sender reads only while its circuit takes cells, and a
count past what was sent ends the session. A false acknowledgement only discards the liar's own chance to resume.

## Sizing

A window starts at 1,088 KiB and becomes four times what was read in the last round trip, up to 24 MiB. In the
simulation, with a 350 ms round trip and a circuit that is not the limit, from the Open to the last byte:

| Download | 1 MiB | 5 MiB | 50 MiB | 500 MB |
|---|---|---|---|---|
| Seconds | 0.35 | 0.71 | 1.76 | 8.07 |

The kernel will take megabytes on behalf of a reader that has stopped, which would earn it a large window, so
application sockets get `TCP_NOTSENT_LOWAT`.

## The budget: two wrong versions

Setting aside every base window would let 500 silent chat streams use up 512 MiB, so only data actually held is
counted, and eviction is the backstop.

1. The first version did reserve growth beyond the base, from a pool. But credit cannot be taken back. A
   kept-alive connection that had once been fast held its part for ever, and by arithmetic about 16 of them
   would have held everyone else to 3 MB/s. Now nothing is reserved, and growth depends on what is really held.
2. The first version evicted the buffer that had gone longest without any progress. A peer that acknowledges one
   record every few milliseconds then looks fresher than an honest stream, which waits a round trip. Now a
   buffer goes to the back of the list only when all that it held has gone.

Both were found by reasoning about the code, and each now has a test. What remains: past about 470 stalled streams
in one process, the oldest are reset. A peer that fills the budget also evicts honest buffers that are older than
its own, such as an upload to a backend that has stopped.

## Chat behind bulk

Reads should be 64 KiB for speed, but on a 1 Mbit/s link one such read is half a second that a chat line must wait.
The first rule doubled the read size while reads came quickly. A circuit's empty queue looks like a fast link,
so it overshot, and a line took 795 ms on a path that itself holds 256 ms. Now the size grows by 4 KiB a step,
and a stream that was quiet goes to the front. Each of 50 lines takes under 450 ms.

## CPU

Two sessions joined by a simulated circuit took 1.4 to 1.8 s of CPU for a GB, both ends and the simulation
included. The top of the profile was not the cipher but one `std::ranges::copy`, which GCC 12 compiles to a
loop over bytes when the source is const. With `std::copy_n` three runs gave 0.75, 0.84 and 1.28 s, on a busy
machine. Acknowledgements and credit add 0.5% to the cells of a download.

In the real daemons `malloc` was 9% of a sending host's profile, so acknowledged records were kept for reuse.
Over twelve transfers of 1.5 GB for each build, the sender used 1.7 to 2.0 s of CPU for a GB without
that and 1.7 to 2.1 s with it, so it was taken out again. Most of those samples sat on one locked instruction,
which probably only waited for the copy before it.

## On real processes

The first measurements, on 32 cores with a load average of 70 to 110, so the rates are floors:

- With no delay, one stream moved 170 to 510 MB/s. The receiving daemon used 1.2 to 1.8 s of CPU for a GB.
- In the yardstick's `bulk-wan`, 50 MiB came at 27.8 to 29.8 MB/s. The last byte of 1 MiB came 0.21 s after the
  first, which is less than a round trip.
- With 100 stalled readers the client stayed at 114 MB resident and the host at 22 MB. The client fell to 15 MB
  when they closed.

## A client's paused videos

A player reads as fast as it can, which earns a large window, and then pauses with all of it full. Windows grow until half of the budget is held, so 50 paused videos fill that half.

| Option | Why not |
|---|---|
| A smaller budget | It resets stalled streams that live today. **Chosen as a setting,** `--memory` |
| Holding back sooner | A dozen paused videos would cut a running download to a window of 128 KiB |
| A client's windows grow only in the first eighth | Built, measured below, and taken out. Five fast streams that pause hold 24, 20, 10, 5 and 2.5 MiB, and leave all others about the base window: 3 MB/s over 350 ms, by arithmetic. The promise is that nobody slows before half. Loopback all but hides it: 61 MB/s beside 30 paused videos, against 75 |

| Resident MB, on loopback at a load of 70 to 100; two runs each | Growth in the first half | In the first eighth |
|---|---|---|
| 50 videos, paused in turn | 280, 287 | 127, 128 |
| The same, paused together | 86, 97 | 79 (one run) |

The report of 743 MB for 4,000 sessions suggested that sessions were dear. They are not: 4,000 idle ones take 34 MB. So it was probably a full budget, and the unused ends of chunks that grew fourfold.
Once memory is short, a chunk now adds an eighth. That case was not measured again.

## The constants of promises and windows

This is the detail behind [protocol/session.md](../docs/protocol/session.md), as it stood shortly before 0.4.0.

An Open is *awaited* unless the greeting or a Promise promised its stream, in which case the client has already
answered its application. The host keeps a file for a promised stream for 10 s, and such an Open uses up the oldest. It promises only while
the backend has no queue, memory is not short, and less than half of its free files are so kept. An Ask that is not awaited also needs 512 files free, and half of its limit. For each
eight streams that a service has, it leaves one free file to the host's other services. A Reset before Opened
means that none of the stream's bytes were delivered.

A dial that finds the backend's backlog full, or gets no answer in 250 ms and twice the last dial's
time, joins a queue, and so do all later ones. One at a time is tried, and one more with each success.
An awaited Open is refused as busy after 15 s there, or at once if the host has no file for it. Any other
waits until the backend has taken no connection for 60 s.

The rest is this implementation's choice. A receiver gives credit for each 128 KiB that its application
reads, up to a window of four times what it read in the last round trip, and lets it wait 4 ms for company. A sender may hold four times its
unacknowledged records plus twice those last acknowledged, and at least 1,088 KiB. But once it has timed its path, it holds no more than
that delivers in a round trip and 2 s, or 64 KiB if that is more. Before then one window may stand in the
relays' queues, so on a line under about 400 kbit/s a call behind it is told `busy` after 29 s.

One budget of 512 MiB, or a client's `--memory`, covers all of a process's unread and unacknowledged data. A window grows to at
most a quarter of what is free in the budget's first half. Past half of it, each stream that gets data is asked to hold
back, which leaves it 128 KiB, or what its reader earns once memory is free again. About 2,300 full streams then fit. If the data
held passes the budget, a buffer is dropped, which resets its stream or ends its session. It is the one that has gone longest
without turning over, in the session that holds most, of the service that holds most.
