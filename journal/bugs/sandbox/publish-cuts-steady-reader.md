# `run --publish` reset a slow reader 60 s after the server has ended

**Found by** a model tester for clients.

**How it showed.** A server sent 100 MB and exited. Visitors read fast at first, and then 6 kB/s. After 60 s, 14 of 16 were reset, and `run` exited 1.

**Cause.** `run` dropped a visitor who took nothing for 60 s, or any visitor could keep the server from being started again. But a fast start
grows the visitor's socket, the session's window and the host's socket to megabytes, and each reopens only in large steps.

**Fix.** After those 60 s `run` reads the rest of the answer into memory, and waits no longer for that visitor. As it ends, it passes the rest and the host's socket
to the client (`AnswerFinisher`), and exits 121. The client is in another unit, holds up no restart, and has no timer for them.

**Cost.** Up to 256 MiB in the client. [Another entry](stalled-visitors-push-out-slow-one.md) says who goes when that is full.
The visitor is still cut off if the client stops, is absent or is of 0.4.0.

**A connection with no end.** If a process that the server left behind kept the connection open, or the server had reset it, `run` found no end to hand over, and cut the visitor off.
It now hands over what has been sent, marked as cut, and the client resets the connection behind that. A client of 0.4.1 refuses the mark, and `run` exits 1 as before.
With no client there is no process left to hold the bytes, and the table below has the other places that were considered.

**Why `run` cannot just wait for progress.** A slow reader and one who has stopped look alike to the host until the client gives credit, and to the client until
the visitor's kernel reopens its window. So no count that `run` could read tells them apart, and a longer limit only moves the rate at which it fails.

**Why confirmed offsets do not cure it.** The reset is real, and not a wrong verdict. What is missing is a sign of progress, and no offset reaches `run`:

- After a fast start on plain loopback sockets, a reader took 198 to 660 kB between two wake-ups of its sender (12 steps, 3 connections). That is 33 to 110 s at 6 kB/s, for one socket of the two.
- A client could see single bytes being read, by the socket diagnostics. But sending that to a service would show it how each visitor's program reads, and whether that is on the client's machine.
- A host speaks plain TCP to a published port, and can show progress only by reading. It reads only when it has credit, or its memory would have no bound.

Smaller segments do not make the steps fine enough either. On plain sockets, 12 steps each, a sender woke after 241 kB; with `TCP_MAXSEG` 1,220 after 130 to 196 kB;
and with `TCP_NOTSENT_LOWAT` 4,096 as well, after 196 to 462 kB.

| Considered, and not built | Why not |
|---|---|
| Give the rest to the kernel, close, and exit 121 | It drops a closed socket whose reader pauses [for minutes](../cli/tail-lost-behind-splice.md), and takes no more than `wmem_max` |
| Leave a process behind to finish, and exit 121 | systemd ends it with the unit. Elsewhere one stalled visitor keeps a process for each restart |
| Wait without limit | `Restart=` waits for `run` to exit, so any visitor could keep a server down |

**Test.** `test_published_ports.py::test_an_ended_published_servers_slow_reader_gets_all`.
And `test_a_slow_reader_gets_all_from_a_child_of_an_ended_published_server`.
