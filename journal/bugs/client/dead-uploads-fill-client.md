# Abandoned uploads filled a client's files

**Found by** a model tester.

**How it showed.** One service's backend stopped reading, and a program's uploads to it timed out and were tried again. With 256 files, 196 uploads made the client say `client_full` for every service, for good.

**Cause.** [An ending waits behind the bytes before it](../../resets-behind-bytes.md). Those were in the application's socket and needed credit, so each upload kept its file after its program had gone.

Small requests do the same: 100 runs of `curl -m 1` against a hung backend filled a client with 128 files.

**Fix.** Two parts, of which neither drops a byte.

- **The last eighth of a client's files, and of its sessions, is shared out by service.** No service gets more of that than it leaves free. This needs no guess at whether a program has gone, so it holds for a burst, and for every way in. `run` shares out its own files likewise.
- **A request that has left whole is let go once its program has closed.** A minute after the end has been sent, a proxy's connection is watched: a Unix socket shows a hang-up, and TCP is probed. The stream is then reset, which a host passes on behind the bytes and the end.

Only places in that last eighth are counted. Counting all of a service's streams would let a page that can fill the client learn, from a refusal, which services others have open.

**Cost.** A client that visits one service has a sixteenth fewer streams, and 7,680 sessions. A host of 0.4.1 drops what a reset overtakes, so nothing is let go until `steady` has started.

**What is left.** An upload that has not left whole keeps its file until its backend reads or closes, and so does a request through a forward, `run` or `browse`. Each hung service halves what the others have: with 1,024 files, the first leaves 54 streams, and the seventh none.

**An earlier fix was built, and taken out.** While fewer than 64 files were left, the client read the rest of each stalled upload whose program had gone into its memory budget, and closed the socket.
It is [the patch](dead-uploads-fill-client.patch), which applies to the commit that added it. It passed the finder's script, and another model tester then broke it:

- With no file left, the question to the kernel failed, and that passed for "the program has gone". All 8 live uploads lost their answers, and the client grew to 543 MB.
- The sweep ignored the budget. With 16 MiB, half of 60 whole messages were cut, where 0.5.0 delivers all.
- It did nothing for small requests, a `unix:` proxy, `connect`, a forward or `run`.

Both losses are worse than a full client.

These too were reasoned, and not built:

| Option | Why not |
|---|---|
| Reset such an upload after a stated time | A program that writes and closes has sent a whole message, and a reader may pause for any time. Credit comes in steps of 128 KiB, so a slow reader looks like a stopped one |
| Refuse a service that has many stalled uploads | A burst fills the client before any has stalled, and it then never recovers |
| Always move the bytes into memory | A hundred uploads would pass half the budget and slow every stream, in a client that has files to spare |

**Test.** `test_limits.py::test_abandoned_uploads_do_not_fill_the_client_and_still_arrive`, `test_short_of_files.py`, `LastPlacesTest.*`, `UnansweredRequest.*` and `SocketPipe.ACloseCountsAsAResetOnlyOnceThatIsAskedFor`.
