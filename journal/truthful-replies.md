# When to tell an application that it is connected

Release 0.1.0 said success as soon as it believed that the port was open: on the greeting for every
connection that waited for it, and at once on an open session. Everything that went wrong after that
could only be a reset. These were seen on real processes, and are now tests.

| Case | 0.1.0 | Now |
|---|---|---|
| 140 connections to a host with 128 files, on one session | 99 served, 41 success and then a reset | Served or `busy` |
| The same, as 140 visitors | 99 served, 36 `refused`, 5 reset | Served or `busy` |
| 100 at a backend that takes 4 a second, with a backlog of 5 | 39 reset on one session; 50 as separate visitors | Served or `busy` |
| A return to a frozen or cut-off host (24 tries) | A reset after 45.8 s | `offline` after 10.8 s (16 tries; in 8 more the test rig woke the host by accident, and it served them) |
| 2,000 connections at once | 1,232 `rendezvous_failed` | All open |
| A client with 128 files | No reply | `client_full`, and `status` answers |

## On an open session

An application that waits for the reply sends nothing before it. So the client either asks the host
first, which is a round trip, or guesses. There is no third way, and both are built.

| `scripts/rig yardstick lanternhouse cold`, 50 ms links, p50 | Cold, s | Reuse, s | A host that has gone silent |
|---|---|---|---|
| Ask (the default) | 0.944 | 0.715 | An error in 11 s |
| Guess (`client --quick-connect`) | 0.940 | 0.356 | Success, and a reset at 45 s |

Each is one run of 360 visits, at a load average of over 100 on 32 cores. Tor asks too, and its reuse is
0.708 s. So the default gives up a goal that 0.1.0 met, of 0.55 of Tor's time. We chose it because a
false yes cannot be mended by the application: a mail server or a script has no way to learn that it should
come back later, or that its upload never left.

Most of the cost is avoided by sending what the application has already given along with the Open. A
plain `GET` through the HTTP proxy, which is what `browse` makes, and a SOCKS client that does not wait,
both still get their answer in one round trip, and now get an error page or a code in place of a reset.

Reasoned and not built:

| Way | Why not |
|---|---|
| Guess if the host was heard in the last second or two | It is still a guess, and the yardstick's reuse comes a minute later, so it would gain nothing there |
| Ping idle sessions | A cell each few seconds from every client, and still wrong between pings |
| Guess while another stream is open | It helps a page's parallel connections through SOCKS. But a burst can then pass the host's files, and it needs all that is removed below |

Asking made three mechanisms needless: the `PortState` frame, each session's table of ports, and the
host's polling of its backends while it had sessions.

## On a first visit

Here asking would add 7 link round trips to 18.5, for every visit. So the greeting stays the answer, and
was made true: it promises one stream, and the host keeps a file for it. When it cannot, because the
backend has a queue or half of the free files are already kept, the greeting says only that the port is
open, and the client asks. A flood of visitors who never speak therefore costs others a round trip, and
never their place.

Files are counted, and not looked at. The old rule read the number of the next descriptor, which says
nothing when one low number is free, and came only after the promise.

## A full backlog

TCP drops a connection that finds the backlog full, and the kernel sends it again at 1 s and then ever
more rarely. A hundred that began together come back together, six get in, and the rest ran into the 7 s
limit. A longer limit would not mend that. So the host gives up a dial that has had no answer in 250 ms,
which the backend never sees, and queues it. One dials at a time, and each success adds one, so that a
distant backend's queue can still drain.

## 2,000 at once

All of them joined one visit, whose session takes 256 streams. The rest moved to another, and a
connection may move only twice: 3 × 256 = 768. A visit now takes only as many as its session will.

## `connect`

When the service has ended its direction and the input then ends, the socket to the client is shut both
ways, and can no longer be reset. The client also called a stream finished as soon as it had queued its
Fin. Waiting for the session's acknowledgement would cover a dead host, but not a backend that has closed.
So a Fin can ask for a receipt, which the host gives once it has written the last byte and seen no reset.
Only `connect` asks, since it costs a record and no socket could report it. The client's bytes to
`connect` are framed, which frees the socket's own end to mean "all delivered".

A receipt says that the backend's kernel took the bytes. A backend on another machine may reset them a
round trip later, and only its own protocol can rule that out.

## Mending a path

The bound was six searches in ten minutes, and the seventh waited for longer than the session lived. The
purpose is to keep a hostile service from drawing many circuits out of a client, but such a service
already gets a visit for each connection, by ending the session. So now:

- Twelve searches may come in a row, and then one in 10 s. The wait is then always short of the 45 s at
  which a session gives up. The price is 72 searches in ten minutes, where there were 6. And a
  relay that breaks every circuit after a dozen cells now makes a download crawl, where it used to end it.
- Each new stream earns one, as a new visitor would.
- A connection that comes a second after a loss starts its own visit. It used to join the search, with
  its rested points and whatever time it had left.
- The host's own limit is gone. A resume costs it no more than a visit, which anyone can make.

A session that had sat out a 4 s cut was slow to notice the next. The answer that came after the cut
was taken as a round trip, and the false alarm doubled that for good. In the session's model the next
break went unnoticed for 15 s; it is now under 0.9 s. Such a record is no longer timed (Karn's rule),
the doubling lasts 20 s, and an idle session forgets its queues.

We did not get that delay on real processes. In 12 runs of 0.1.0 with two outages each, every session
was back within 2.2 s, and the new build did the same. Our guess is that the host's reset reached its
guard first, and closed the circuit.

Nor did we see a killed host take 20 s to be called offline: it took 10.0 s in each of 11 tries that
got an error. The code waits that long when its guard is strained or a point is out of reach. Saying
`offline` sooner would then be false too often, so a visit that began with a cached descriptor ends at
14 s with `timeout`.

## Leases

"There is no third way" holds for a reply that must know the present. A lease weakens that by a stated amount: the host has really kept room, and said so in the last 3 s.
It needed no new frame. The client sends an Ask ahead, and counts the 3 s from the question, since an answer may have stood in a queue.

| `scripts/rig yardstick lanternhouse series`, one run | First | Second | Third | Fourth | Fifth |
|---|---|---|---|---|---|
| Connection's first byte, p50, s | 0.97 | 0.73 | 0.37 | 0.36 | 0.37 |

| Not chosen | Why |
|---|---|
| A lease for the second connection | Most visits have one stream, and each would hold a second file. And a visitor who returns at once to a host that has frozen is owed an error, which no reply without a round trip can give |
| A lease of minutes, which the yardstick's reuse would need | That is `--quick-connect` with a file kept |
| Leases where a service has other instances | A confirmed connection cannot move to another |

The host used to release a session's newest promise. With several held, the oldest would then have run out while the client counted on them, so it now releases the oldest.
The first form also gave leases on a host with 128 files, which then served 64 to 72 of a burst, and not 72. A lease now needs ample room.

## A page of 30 images

A minute after the last page, the first request took two round trips: it could not leave with its Open, since it cannot be sent again if the host has been replaced.
But a browser sends it again itself if a connection that it *kept* closes. So the proxy now keeps the browser's connection, and still gives each request its own stream.
Keeping the stream too would cost a ping every 10 s and a file at the host, and gain nothing where the backend closes first.

| `scripts/rig yardstick lanternhouse browse`: the second to fourth pages of one run on a busy machine, s | Before | Kept |
|---|---|---|
| Firefox | 1.73, 1.47, 1.40 | 1.70, 1.12, 1.05 |
| Chromium | 3.78, 2.56, 2.56 | 3.38, 2.27, 2.19 |

**We had blamed Chromium's time on a connection for each request.** Each image already took one round trip. Chromium makes six requests to a site at a time, so its floor is six round trips, or 2.1 s.
A PAC script that spreads requests over six names for the proxy took 1.33 s against a mock, but only with every image in view; otherwise it gained nothing. It would also replace the fixed proxy settings that keep
an unconfined browser from leaking, so we left it. HTTP/2 to the proxy might lift the limit, and needs TLS.

A kept connection is shared between sites, so it is kept only after a response whose end no program disputes. A review found two more faults. curl sends even a POST again if a kept connection is reset, so that now gets an error page.
And a stream whose backend never closed no longer held a file, so nothing bounded those; it is now reset after 2 s.
