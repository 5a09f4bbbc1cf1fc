# A window of dials to each backend

## The problem

0.4.1 dialled a backend on another machine once for each round trip, since [more at once had lost connections](bugs/backend/distant-backlog-resets.md).
Model testers showed what that costs at 50 ms. An idle backend was `busy` at 40 visits a second. One session with 60 requests made all others `busy`. `restart` reset those who waited.

Linux answers every SYN while its accept queue has one place. A last ACK that then finds none is dropped. The kernel remembers a backlog's worth of such callers, and asks them again after 1, 3, 7 s and so on.
Any more get a cookie and are forgotten. Both kinds look connected to the host, and no call tells them from the rest. So a dial's success is weak evidence, and the only sign of an overflow is that some other SYN is lost.

## The design

`DialWindow` replaces three things: each port's queue, the line that all loops shared, and the list of ports that a health probe held.

| Rule | Why |
|---|---|
| Only one waiting dial of each session is in the queue | A newcomer waits for one dial of each session. So a long line of one session's does not count as a backend that is behind |
| A distant window grows by one for each 16 successes in a row while a dial waits | A small backlog that does not keep up then fills at the narrowest window that can fill it, which at 1 loses nobody |
| It stops at 5, or at the port's `max-dials` | The smallest usual backlog, which the far kernel can remember |
| Dials are spread over the round trip | See below |
| A lost dial shuts it to 1, for 4 s ([at first, 4 s of successes](bugs/backend/first-dial-lost.md)) | The callers that overflowed must find room when they are asked again |
| A session that closes gives up the dials that wait, if their visitors have not been confirmed | The client takes them to the successor, as it does a new stream |

## What was tried

A server that speaks first, which is the worst case: a client's own first bytes would mend most overflows. It takes a number of connections at full speed, and then a set rate, from a crowd of 100 or 200 on 15 sessions.
Each cell is the visits that were confirmed and then reset or left for 45 s, in one run. The machine's load was 100 to 200 for all but the first column.

| Backlog | Round trip | The server | Visits | 0.4.1 | A | B | C | Kept |
|---|---|---|---|---|---|---|---|---|
| 1 | 50 ms | 100, then 10 a second | 250 | 0 | 62 | 13 | 1 | 3 |
| 1 | 50 ms | 100, then 2 a second | 250 | 0 | 0 | | 3 | 2 |
| 1 | 50 ms | 50 a second | 600 | 0 | 26 | | 6 | 0 |
| 1 | 50 ms | 1,000, then 10 a second | 1,200 | 0 | 223 | | 2 | 5 |
| 1 | 5 ms | 300 a second | 2,000 | 0 | 98 | | 6 | 0 |
| 5 | 50 ms | 100, then 10 a second | 250 | 0 | 2 | | 0 | 0 |
| 5 | 50 ms | 100, then 2 a second | 250 | 0 | 0 | | 0 | 0 |
| 5 | 50 ms | 50 a second | 600 | 0 | 0 | | 0 | 0 |
| 5 | 50 ms | 1,000, then 10 a second | 1,200 | 0 | 184 | 0 of 1,100 | 0 | 0 |
| 5 | 5 ms | 300 a second | 2,000 | 0 | 89 | 88 | 1 | 0 |

With a backlog of 64, no design had a reset.

- **A** went on past 5, up to 64, once visitors had waited for a second. It sent its dials together, and stayed shut for 32 dials after a loss. It is in `dial-window-unbounded.patch`.
  The guess was that each overflow shows, since the next SYN follows the dropped ACK closely. It does not: the kernel sends a burst's ACKs at once, and the host its next SYNs a turn of the loop later, when the server has caught up. The window then stays too wide, and loses in silence.
- **B** is A with a limit of 5. That alone mends the ninth row. It does nothing for the tenth, and a limit of 3 still lost 11 there. The likely cause is that 32 dials take 0.2 s, so each overflow adds to the callers that the kernel still remembers.
- **C** adds the spreading and the 4 s. The two were not measured apart. It grew by one for each window of successes, and so was at 5 before any backlog could fill.
  `test_a_crowd_that_is_larger_than_its_backlog_is_served_or_busy` failed in 1 run of 20 under load.
- **Kept** takes 16 successes for a step. That test then passed 72 times in 72.

Counting a dial until the backend first speaks would be sound only for servers that speak first, and at once. A visitor's own first bytes come a whole path's round trip after the dial.

## What it gives

An idle backend with a backlog of 4,096, for 8 s. Each cell is the share served and their median time. The rest were `busy`.

| The backend is | Visits a second | 0.4.1 | Now |
|---|---|---|---|
| On loopback | 600 | All, 0.01 s | All, 0.03 s |
| In another namespace, 0 ms | 600 | All, 0.00 s | All, 0.01 s |
| 5 ms away | 200 | All, 1.54 s | All, 0.02 s |
| | 600 | 55%, 7.95 s | All, 0.02 s |
| 50 ms away | 40 | All, 4.45 s | All, 0.11 s |
| | 200 | 20%, 7.64 s | All, 4.75 s |
| | 600 | 6%, 7.78 s | 35%, 7.66 s |
| The same, with `max-dials = 100` | 600 | | All, 0.11 s |
| The same, and 1% of packets are lost | 40 | All, 5.15 s | All, 4.85 s |
| 200 ms away | 40 | 26%, 7.84 s | All, 7.18 s |

These are single runs, and 0.4.1 had the quieter machine.

## What it costs

- A backlog under 5 can lose a confirmed visitor under a crowd, where 0.4.1 lost none. One of 5 lost none in these runs, but nothing proves that it cannot. `max-dials = 1` is 0.4.1's pace.
- By default a distant backend gets five connections for each round trip, however large its backlog.
- A packet that the line loses shuts the window for 4 s, so a lossy line gets little more than 0.4.1 gave.
- The code grew. Queue, turns and holds took about 105 lines, and take 197.
