# Where the CPU goes

The goals were a fifth of Tor's CPU for a cold visit, 300 MB/s on one stream, and 0.15 of Tor's relay CPU
for a GB. [The table](../docs/performance.md) has the results. This page has the profiles, and what
limits each line. Profiles are `perf record -e cpu-clock` on a busy virtual machine with no hardware
counters, so what we say about caches is inferred from where the samples fell.

## A cold visit

The estimate on paper was 3.4 ms of handshakes and little else. That was wrong by a factor of three or more.
Before any change, under the profiler:

| Part | ms | Share |
|---|---|---|
| Curve arithmetic | 4.2 | 22% |
| All other code of ours and of libraries; no function over 0.3 | 6.5 | 34% |
| `send`, half of it waking the receiver | 3.8 | 20% |
| `epoll_wait`, nearly all of it being woken | 2.3 | 12% |
| The rest of the kernel | 2.3 | 12% |

A visit woke a process 127 times, and now does 115 times. Each wake-up costs 80 to 140 µs besides the
curve, where a cell in bulk costs 2 at a relay. The same build spent 19.7 ms on a visit at a load average
of 45, and 13.7 at 140, when no core ever slept. So we take the cost to be that of waking a virtual core
and filling its caches.

The messages, counted from the protocol and compared with an `strace` of one visit:

| For | Links crossed |
|---|---|
| Four stems, each built one hop at a time | 48 |
| Three directories asked through one stem | about 16 |
| The introduction, its reply, and the host's answer to the point | 16 |
| Joining the rendezvous | 11 |
| Request, response, the client's end of stream, and its acknowledgement | 28 |
| Closing the lookup's and the introduction's circuits | 7 |

Some share a frame, and the applications' sockets add a few.

| Tried | Result |
|---|---|
| [Quicker X25519](cipher-library.md#the-handshake) | A quarter off the curve work. Kept. |
| [Handshakes on the host's own loop while it is quiet](event-loop.md) | 12 wake-ups fewer, and 30% off the host. Kept. |
| [epoll in place of Asio; io_uring](event-loop.md) | Fewer system calls, no gain that we could measure |
| Link-time optimisation | 15.0, 17.3 and 18.3 ms against 15.3, 16.1 and 18.4; bulk no better. Not kept. |
| [Cells of 512 bytes](cell-size.md) | 1 to 13% off a visit, and bulk far dearer |

**These do not reach a fifth.** One pair of runs of the yardstick's `cost`, started 25 s apart at a load
average over 120, gave 13.9 ms against Tor's 30.1. A fifth of 33 ms leaves about 35 µs for each wake-up
once the curve is paid for. Most messages follow from building paths of Tor's length one hop at a time.
What is left to try:

- Let the last acknowledgement wait for other traffic, and closing notices too: up to 14 messages. The
  first needs a change in how a session notices a dead circuit, and the second delays failures.
- Send cells that nobody waits for, such as those of spare stems, on a tick, so that they share wake-ups.
  That gains only on a relay busy enough to have several in a tick, and such a relay rarely sleeps anyway.

## A host under load

The aim is under 600 µs for a visit. The curve's part is about 400 at best, and half as much again while
the core's other hardware thread is busy. One host with one thread, offered 900 visits a second at a load
average of 50 to 220, spent 1.07, 0.81 and 1.00 ms for each, and 2 to 16% were answered busy.

## Bulk

Of all the nodes' time, 43% is the kernel's (mostly loopback's copies and wake-ups), 19% AES-GCM, and
about 19% copying cells into queues and out again, stalled on memory.

One stream runs as fast as its host's thread allows: 309 MB/s in a run where that spent 3.2 s on a GB,
and 217 where it spent 4.3, on the same machine minutes apart. The host seals each cell five times and the
link's frame once, which is about 1 s. Queues and the record kept for resending are another, and the kernel most
of the rest.

| Tried | Result |
|---|---|
| Sealing straight into the queue at a relay | 12.7 and 13.3 s for a GB against 13.1 and 13.9. Small, but kept. |
| Prefetching the next free cell | No difference |
| Batches of 32, 64 or 128 cells in place of 256 | No difference in CPU. Speed was not measured on a quiet machine. |
| Cells padded to suit the cipher | Sealing takes the same time from 920 to 1,024 bytes, aligned or not, so not built |
| [Cells of 2 or 4 KiB](cell-size.md) | About a tenth or a sixth less CPU, for far more padding |

Next would be to move the host's sealing of links, and its writes, to its other threads.
