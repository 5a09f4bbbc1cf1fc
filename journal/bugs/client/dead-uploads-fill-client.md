# Abandoned uploads filled a client's files

**Found by** a model tester.

**How it showed.** One service's backend stopped reading, and a program's uploads to it timed out and were tried again. With 256 files, 196 uploads made the client say `client_full` for every service, for good.

**Cause.** [An ending waits behind the bytes before it](../../resets-behind-bytes.md). Those were in the application's socket and needed credit, so each upload kept its file after its program had gone.

Small requests do the same: 100 runs of `curl -m 1` against a hung backend filled a client with 128 files.

**Fix.** The last eighth of a client's files, and of its sessions, is shared out by service. No service gets more of that than it leaves free.
This drops no byte, and needs no guess at whether a program has gone, so it holds for a burst, and for every way in. `run` shares out its own files likewise.

Only places in that last eighth are counted. Counting all of a service's streams would let a page that can fill the client learn, from a refusal, which services others have open.

**Cost.** A client that visits one service has a sixteenth fewer streams, and 7,680 sessions.

**What is left.** A request keeps its file and its session until its backend answers or closes. Each hung service halves what the others have: with 1,024 files, the first leaves 54 streams, and the seventh none.

**A clock was built, and taken out.** A minute after a request's end had left, the client probed its program's socket, and reset the stream if that had closed. Streams went after about 105 s, and 600 kB still arrived whole.
But a model tester's backend woke after 130 s and sent a greeting first, as SMTP does. The reset failed that write, and 13 of 13 messages were dropped unread. A host could hold the reset until its backend had read, but hosts of 0.5.0 do not, and a client cannot tell them apart.
It is [this patch](dead-uploads-let-go.patch), which applies to the commit that added it.

**So was an earlier fix.** While fewer than 64 files were left, the client read the rest of each stalled upload whose program had gone into its memory budget, and closed the socket.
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

**Test.** `test_limits.py::test_abandoned_uploads_do_not_fill_the_client_and_still_arrive`, `test_short_of_files.py` and `LastPlacesTest.*`.
