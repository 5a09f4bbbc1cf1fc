# How a node waits, and on how many threads

**Chosen:** a small loop of our own on epoll, and one thread for all of a relay's traffic.

## The problem

A cold visit woke a sleeping process about 115 times (now 96), mostly to move one cell. In bulk, over two fifths
of all CPU time is the kernel's. So the price of a wake-up and of a system call matters more than that
of the cipher ([cpu.md](cpu.md)).

Figures are three runs each of `bench/costs`, on 32-core virtual machines that shared their hardware with
other work. [cell-size.md](cell-size.md) describes its mixed traffic.

## Asio, or epoll directly

The first loop was Asio's. We use it only to learn that a socket is ready, so that links can share one
buffer and an idle one holds none. `strace` showed what that costs: each such wait makes an `epoll_ctl`, and
each deferred task another `epoll_wait`. A forwarded cell took five system calls, and a timer three more.
Asio's own reads would avoid the first, but need a buffer for every waiting socket.

The loop now leaves a socket subscribed for as long as its reader keeps coming back, runs short chains of
deferred tasks before it looks again, and sleeps by epoll's time-out. A forwarded cell takes three calls.
It is level-triggered, so a short read cannot lose a wake-up. Timers are now rounded up to 1 ms.

The same commit stopped a host from handing every handshake to a thread: two wake-ups cost more than
the handshake, so the loop does them itself until they fill a quarter of its time.

| Run in turn | Asio (`b2fa597`) | epoll (`840f085`) |
|---|---|---|
| Cold visit, ms of CPU | 13.5, 14.9, 16.0 | 13.2, 13.9, 14.6 |
| The host's part | 2.17, 2.35, 2.53 | 1.57, 1.64, 1.71 |
| The relays' part | 8.0, 8.9, 9.5 | 8.3, 8.8, 9.1 |
| A visit at 1,000 a second, ms of CPU | 12.9, 14.6, 15.4 | 12.8, 12.3, 13.3 |
| One stream, MB/s | 309, 222, 209 | 257, 221, 217 |
| Relays' CPU, s for a GB | 13.3, 16.7, 16.9 | 15.2, 15.9, 16.0 |

**We expected 5% from the saved calls, and cannot show it**: the relays' figures are inside the noise.
The clear gain is the host's, and that is probably the threads'. We kept the loop because it makes fewer
calls, is no longer than a few hundred lines, and drops a dependency.

## io_uring

`ae01487` puts links on io_uring: a multishot receive into a shared ring of buffers, and sends that are
submitted with the wait, so a turn is one system call. Other descriptors stay with epoll.

## Several threads in a relay

`68835fa` gives a relay three more threads. Once it is busy, they take all of a handshake's curve work, and
the sealing and sending of any batch over 16 cells. Reading and the circuits' layers stay on the loop.
We did not build one loop for each core. A circuit joins two links, which would mostly belong to different
loops, so nearly every cell would cross threads and wake one more sleeper.

## The three side by side

They ran at the same time, at a load average of 45 to 170.

| | **epoll, one thread** | io_uring | Four threads |
|---|---|---|---|
| Cold visit, ms of CPU | 19.7, 18.7, 13.7 | 21.5, 19.8, 13.2 | 20.4, 18.7, 14.5 |
| Relays' CPU, s for a GB | 11.5, 12.9, 12.7 | 13.9, 15.4, 15.4 | 12.5, 14.0, 12.9 |
| One stream, MB/s (in the last two, every core was taken) | 231, 44, 38 | 211, 36, 30 | 242, 36, 41 |
| Mixed: CPU, s | 18, 23, 23 | 20, 22, 35 | 18, 19, 25 |
| Mixed: small visit, p50 s | 1.87, 1.48, 1.06 | 1.97, 1.53, 1.06 | 1.87, 1.49, 1.05 |
| Mixed: small visit, p99 s | 3.4, 2.3, 1.6 | 3.3, 2.4, 1.6 | 3.0, 2.3, 1.6 |
| Mixed: download, p50 s | 6.6, 13.3, 6.3 | 7.8, 8.0, 11.9 | 8.8, 5.8, 7.4 |

io_uring saves two calls of three and no wake-up, and showed no gain on visits. In bulk it cost a fifth more.
Part of that is ours: this version copies each batch once more in each direction, since the kernel owns a
buffer until it is done. Without those copies it might draw level. It also needs Linux 6.1, and
container runtimes often forbid it, so epoll would have to stay beside it.

Threads cost a little more CPU and changed no wait, since one stream is held back by its host and mixed
traffic by bandwidth. What they could raise is the ceiling of one relay.
**We could not measure that**, having no machine with idle cores: ten downloads at once through 12 relays
made 361 to 618 MB/s with one thread and 305 to 685 with four (six runs each, in turn).

One thread spends about 2 s on a GB, which by arithmetic is 4 Gbit/s. An operator with more can run a
second relay, and the code that handles strangers' bytes stays free of locks.
