# Where the CPU goes

The goals were a fifth of Tor's CPU for a cold visit, 300 MB/s on one stream, and 0.15 of Tor's relay CPU
for a GB. [The table](earlier-figures.md#against-tor) has the results. This page has the profiles, and what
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

A visit woke a process 127 times. Each wake-up cost 80 to 140 µs besides the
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
| [Noise NN for the first hop](handshakes.md#the-first-hop) | Eight agreements fewer of 72, and lost in the noise. Kept. |
| **Refilling a busy pool of stems in batches** (`d9e377e`) | 117 wake-ups became 97. Kept; see below. |
| Holding a lookup's second reply for its third (`6f31e36`) | Three messages fewer, by count. A visit goes on with the first and a quorum needs the third, so neither waits. Kept. |
| Stopping timers that had nothing left to do (`78f436c`, `95acb9c`) | A calm point had ticked ten times a second after each introduction. Not timed by itself. Kept. |
| Reusing the memory of expanded keys (`1554fa8`) | A forwarded cell expands three keys, and their aligned allocations were 3% of the profile. Kept. |

Stems that are built together share packets on the links to the guard and the vanguard, which is most of
their trips. So a pool that runs low builds four seconds' worth, 12 at most; each stem still serves one visit.
With that switched off, a later build took 109 to 111 wake-ups against 94 to 96.
The cap is there because an older stem is likelier to cross a relay that has since failed. The gain needs
demand: a client that makes one visit a minute gets none. It also misled us, since a warm-up leaves spare stems that
the first timed visits get for nothing. `bench/costs` now uses those up first. The yardstick's warm-up runs at nearly
the rate of its timed visits, so it ends with about the stock that it began with.

### What limits it

A visit now wakes a process 96 times. The profile at `0386b15`, at a load average of 70:

| Part | Share |
|---|---|
| Curve arithmetic | about 28% |
| All other code of ours and of libraries; the largest is `malloc`, at 1.3% | about 23% |
| `send`, half of it waking the receiver | 22% |
| `epoll_wait`, four fifths of it being woken | 21% |
| The rest of the kernel | 6% |

We suspected the time-out of `epoll_wait`, since setting a timer is dear in a virtual machine. It is 0.6%.

To find the floor, we chained 96 processes that do nothing but `epoll_wait`, `recv` and `send`, and passed one
frame down the chain 50 times a second. On ten quiet cores of family 25 a pass cost 4.7, 4.5, 4.3, 4.7, 4.5 and
4.2 ms. A visit cost 11.4 ms on that machine. The [curve](handshakes.md#what-limits-it) is 3.1 ms at best.
**So the wake-ups and the curve alone are about 7.5 ms, and the goal is about 7.** No tuning of our own code can meet it on
this machine; only fewer messages or fewer handshakes could, and most of both follow from building paths of Tor's
length one hop at a time. What is left to try, which by that arithmetic would still miss:

- Let the last acknowledgement wait for other traffic, and closing notices too: up to 14 messages. The
  first needs a change in how a session notices a dead circuit, and the second delays failures.
- Send cells that nobody waits for on a tick, so that they share wake-ups.
  That gains only on a relay busy enough to have several in a tick, and such a relay rarely sleeps anyway.
  At 1,000 visits a second a visit already takes only 80 wake-ups.

## A host under load

The aim is under 600 µs for a visit. The curve's part is about 400 at best, and half as much again while
the core's other hardware thread is busy. One host with one thread, offered 900 visits a second at a load
average of 50 to 220, spent 1.07, 0.81 and 1.00 ms for each, and 2 to 16% were answered busy.

## Bulk

At first, 43% of all the nodes' time was the kernel's (mostly loopback's copies and wake-ups), 19% AES-GCM, and
about 19% copying cells into queues and out again, stalled on memory. That was on a processor with AVX-512.
On the one that we timed the table on, the cipher was 60%, which we found only after missing both goals there.

One stream runs as fast as its host's thread allows: 309 MB/s in a run where that spent 3.2 s on a GB,
and 217 where it spent 4.3, on the same machine minutes apart. The host seals each cell five times and the
link's frame once.

| Tried | Result |
|---|---|
| Sealing straight into the queue at a relay | 12.7 and 13.3 s for a GB against 13.1 and 13.9. Small, but kept. |
| Prefetching the next free cell | No difference |
| Batches of 32, 64 or 128 cells in place of 256 | No difference in CPU. Speed was not measured on a quiet machine. |
| [Cells of 2 or 4 KiB](cell-size.md) | About a tenth or a sixth less CPU, for far more padding |
| Fewer credits and acknowledgements (`bd39370`) | They had made as many wake-ups as the data. Kept. |
| **[AES-OCB after a key's first MiB](cipher-library.md#ocb-after-the-first-mib)** | Two fifths off the relays' CPU on family 25. Kept. |
| One buffer for reading and writing links (`8e9caab`) | A relay's batch touches a third less memory. Not timed by itself. Kept. |
| A body of whole cipher blocks (`68884eb`) | With GCM, sealing took the same time from 920 to 1,024 bytes, so we had not built it. With OCB half a block costs 30 ns in every layer. A cell grew by 8 bytes. Kept. |
| Acknowledging at most every 4 ms, with a window that allows for it (`5b3e271`) | Small messages were still a third of the relays' reads. Kept. |
| Keeping unacknowledged records in blocks, and writing 256 KiB to a reader (`5b3e271`) | `malloc` and `free` were 9% of the host. They are gone, but half came back as stalls in the copy. Kept. |

The last three were timed together, in turn, on ten quiet cores of family 25 (`bench/costs bulk`):

| | Before (`39d1a25`) | After (`5b3e271`) |
|---|---|---|
| One stream, MB/s | 324, 353, 297 | 336, 313, 384 |
| Relays' CPU, s for a GB | 11.0, 10.4, 11.0 | 10.2, 9.9, 8.8 |
| Client's | 2.72, 2.53, 2.76 | 2.45, 2.51, 2.20 |
| Host's | 2.85, 2.79, 3.23 | 2.91, 3.05, 2.65 |

The relays and the client gained about 9%. We expected a tenth at the host too, and **cannot show any**.
At 50 ms a download is now 4% slower than the baseline's, where an earlier version matched it. We suspect the later
acknowledgements and credits, but have not shown that.

What is left, by the profile of `5b3e271` on family 26:

| | Cipher | Kernel | Copying cells |
|---|---|---|---|
| Host | about 48% | 34% | 8% |
| Relays | about 39% | 45% | 6% |

Next would be to move the host's sealing of links, and its writes, to its other threads. The client would then be
the limit, a sixth higher.

## Release 0.4.0

The goals became 7 ms and 600 MB/s, and [both are missed](results-0.4.1/performance.md#against-tor). These profiles are of a busy Xeon.

| A cold visit | Our own code, and Ed25519 | Kernel | X25519 | AES | `malloc` | Copies, the clock, SHA-256 | ML-KEM |
|---|---|---|---|---|---|---|---|
| Share | 34% | 28% | 14% | 8% | 8% | 6% | 2% |

[AWS-LC](aws-lc.md) was the one change aimed at it, and a visit fell by 4 to 19% in three pairs of runs. It still wakes a process 93 times, and no function of ours reaches 1%.
A calm host spends 1.3 ms on a visit and a saturated one 0.5, so we take most of the cost to be waking and cold caches. The bare chain above takes 4.5 ms and the curve about 1.5, which leaves 1 ms for all else.
Only fewer messages can meet the goal.

| One stream | Cipher | Kernel | Copying and erasing |
|---|---|---|---|
| Host and client | about 48% | 22% | 7% |
| Relays | about 40% | 29% | 8% |

The goal allows each thread 1.67 s for a GB. On family 25 the host takes 2.8, the client 2.5 to 2.8, and the seven relays 1.45 each on average, of which the rendezvous point has two layers.
So both ends would need their layers on further threads, and the rendezvous point would then be at its limit.

**We first believed that the stream was 7 to 10% slower than 0.3.0's.** It had been so in three pairs of runs, and we suspected BBR and the second circuit's bookkeeping.
But links do not ask for BBR on loopback, and a neighbouring benchmark had been half as busy again in 0.4.0's runs. With like neighbours the difference is within the noise.
These are `quick-bulk`, three at a time on ten cores each of a quiet family 25, with the cores rotated. [The trials](cpu-stream-trials.patch) apply to 561cc002, and ran with measuring off:

| | MB/s | The host's CPU, s for a GB |
|---|---|---|
| 0.3.0 | 340, 326, 362 | 2.76, 2.96, 2.64 |
| 561cc002 | 356, 330, 363 | 2.68, 2.94, 2.68 |
| Authorities measure no relays | 340, 334, 352 | 2.91, 2.94, 2.72 |
| Cubic in place of BBR. That code is not reached on loopback, so this row shows the noise | 337, 330, 337 | 2.80, 2.89, 2.87 |
| No limit on a socket's unsent bytes, in the hope of fewer and larger writes | 339, 332, 345 | 2.81, 2.90, 2.87 |
| AWS-LC's GCM for bulk too, in place of OCB | 177, 174, 176 | 4.98, 4.94, 5.03 |

Neither attempt was kept. In the design study libipsec-mb's GCM had gained 15% on family 26, so the quickest mode depends on the processor, and both ends of a layer must use the same.
Sealing on further threads is still unbuilt.

In the same runs a cold visit took 11.6, 11.3 and 11.8 ms in 0.3.0, and 9.5, 10.0 and 10.1 at 561cc002. With measuring off it took 10.0 in all three, so test downloads are not what is left.

## Release 0.5.0

At bdd0f240 a cold visit's profile was as flat as before: the kernel 45%, half of it waking, X25519 12%, `malloc` and `free` 4%, and no function of ours over 0.6%. We changed nothing for it.
