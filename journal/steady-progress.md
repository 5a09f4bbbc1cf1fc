# A writer sees steady progress

## The problem

A server gives up a visitor to whom it could not write for a while: nginx and Apache after a minute. [No download survived a slow line or a cap](bugs/session/slow-line-cuts-download.md), though the visitor was receiving all the time.
A writer waits for two things: until we read at all, and until we have read enough for the kernel to wake it.

## Reading while a flight arrives

The first flight is 1,088 KiB, which takes 65 s at 160 kbit/s. A path that slows from 50 Mbit/s holds more. The window then shrinks, and nothing was read until the flight had fallen below it.

| Option | Result |
|---|---|
| A smaller first flight | Not built. It [costs every page round trips](delay-window.md#the-first-window), and does nothing for a line that slows |
| Send on past the window, at 7/8 of what arrives and 12 kB/s a stream at most | Built: [the patch](steady-progress-on-the-wire.patch) applies to 3964cd80. Every script passed. But the queue in the relays then lasts up to eight times as long: at 256 kbit/s a new stream still waited 27 s after 45 s, where `Windows.ATransferKeepsOnlySecondsQueuedAheadOfAThinLine` allows 5. A peer could also see the release |
| **Read on into a buffer, at 7/8 of what arrives and 24 KiB/s a stream at most** | Kept. The same scripts pass, and the wire is as it was |

At first the buffer held no more than the stream had credit for. But when a line slows, the receiver's window shrinks too, and no credit comes until the flight has gone: after a fall from 50 Mbit/s, with 0.4.1's window, nothing was read for seven minutes.
So a stream with no credit also reads ahead, while its own bytes are in flight.

The buffer holds no more than the first window or the longest flight that its stream has had, counts against the memory budget, and takes nothing while that is short. It is filled only by acknowledgements, so a visitor who has stopped still stops its writer.
Since less is read than leaves, it empties again, to about a second's reading.

`legacy_test.cpp` holds a session to 0.4.1's cells. Its application's reads stopped short where its noise wrapped, which no socket does, and a buffer moves those places.
It now reads as a socket does. 0.4.1's libraries give the four old digests with the old reads, and with the new reads the four that ours give, with or without reading ahead.

### With two circuits

With 0.4.1's window, `SlowTransferBeforeSteady` showed two minutes of about 430 kB each as the long flight ended, and on one seed in ten a minute of 86 kB.
The pace followed the count of records that had arrived in order. But once fewer than 4,096 are in flight the client adds a second circuit, which repeats the newest of them first.
On a shared line that count then moves at half the rate, jumps when the two meet, which the limit of 24 KiB a second throws away, and is slow again while the first circuit delivers its own copies. The first guess, a full buffer, was wrong.

| What sets the pace | Least kB read in a minute of that download | Result |
|---|---|---|
| Records in order | 86, on 10 seeds | Two seeds failed |
| Records that arrive by either circuit, at 7/8 | 802, on 5 seeds | Repeats are read for too, and on one seed the buffer emptied too slowly |
| **The same, at 3/4 while there are two circuits** | 704, on 80 seeds | Kept. The other four `SlowTransfer` cases ran on 30 seeds, and none failed |

So a writer that waits for two circuits is read a seventh more slowly until its buffer is empty. The wire is as it was. This was measured only in simulation.
`TwoCircuits.AWriterIsReadWhileRecordsArriveOutOfOrder` shows it whatever the seed.

## Waking the writer

Linux wakes a blocked writer when a third of its buffer is free. It sizes that buffer at two or three times the congestion window, which starts at ten segments and grows until the reader's window stops it.
We cannot set another program's buffer, but the reader chooses both the segment and the window.

The most kB read between two wakings, on loopback, after a fast burst of nothing, 1 MB or 200 MB. One run each, of a small Python program.

| Segment | `SO_RCVBUF` | cubic | BBR | MB/s with BBR |
|---|---|---|---|---|
| 64 kB | Grows | 930 to 1,520 | 1,380 to 1,470 | 4,950 |
| 1,220 | Grows | 370 to 1,600 | 730 to 1,660 | 2,500 |
| 1,220 | 64 KiB | 380 | 700 to 880 | 1,700 |
| 7,400 | 64 KiB | 300 to 370 | 490 to 560 | 1,680 |
| 7,400 | 32 KiB | 115 | 350 to 400 | 1,050 |
| 3,400 | 16 KiB | 60 to 140 | 270 to 340 | 430 |
| **15,600** | **64 KiB, with a first window of 32** | 130 to 140 | 365 to 490 | 930 |

A small segment alone was the first guess. It holds only until the first burst. BBR keeps three 64 kB batches in its window whatever the reader does.

The fifth row was built first. Its window shrank with each unread byte, and `run` needs a steady one to tell that a program which aborted had sent all: five of its tests gave a doubt where none was due.

The last row is set on a dial to a loopback backend or published port, and on the listeners of the proxies, forwards, `run` and `browse`. A peer within 0.6 ms on another interface, such as a container, gets the third.
A more distant one is left alone, since a fixed window would limit its rate. Links are left alone too.

## What it gives

nginx with its defaults, on real processes. The line is made fast after 100 s, and the file must arrive whole.

| Downloads that were cut | 0.5.0, as the tester found | Now |
|---|---|---|
| One at 160 kbit/s, Unix socket | 1 | 0 |
| One at 64 kbit/s, Unix socket | 1 | 0 |
| Six sessions on 1 Mbit/s, Unix socket | 4 to 6 | 0 |
| 14 from a host with 2 Mbit/s up, TCP | 13 | 0 |
| 12 from a host capped at 200 kB/s, TCP | 12 | 0 |

## What it costs

Sixteen relays, a host and a client on three cores of a busy machine, each release in turn. The 50 ms are from a proxy on each link.

| | 0.5.0 | Now |
|---|---|---|
| A download with no delay, MB/s | 240, 257, 250 | 222, 243, 229 |
| An upload | 240, 257, 248 | 246, 242, 236 |
| 1 MiB with no delay, from the request, ms | 9, 11, 12 | 14, 13, 14 |
| A download of 100 MiB on 50 ms links, MB/s | 27, 28 | 29, 30 |
| An upload | 28, 29 | 28, 29 |
| 20 kB on 50 ms links, ms | 367, 366 | 364, 368 |
| 1 MiB | 1,012, 981 | 1,012, 1,006 |

So a page takes no more round trips. Where only the processor limits it, a stream is up to 8% slower, and takes up to a tenth more CPU at its writer's end, probably since each read is smaller.
With the fifth row's options, an upload on 50 ms links had taken its client up to 44% more.

A stream on a slow line holds up to a flight's worth in its buffer, where it held that in the outbox, but for up to eight times as long.

## What is left

- A writer is still woken only once in 130 to 490 kB on loopback, about 200 kB on a Unix socket, and up to 900 kB from a container with BBR. So by arithmetic a minute's patience needs 2 to 8 kB/s for each stream, and 15 from such a container. A backend on a distant machine is as it was.
- Credit comes back 128 KiB at a time, which a visitor whose program reads slowly adds to that.
- Windows' sockets are unchanged.
