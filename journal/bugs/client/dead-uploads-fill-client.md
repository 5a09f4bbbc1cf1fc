# Abandoned uploads filled a client's files

**Found by** a model tester.

**How it showed.** One service's backend stopped reading, and a program's uploads to it timed out and were tried again. With 256 files, 196 uploads made the client say `client_full` for every service, for good.

**Cause.** [An ending waits behind the bytes before it](../../resets-behind-bytes.md). Those were in the application's socket and needed credit, so each upload kept its file after its program had gone.

Small requests do the same: 100 runs of `curl -m 1` against a hung backend filled a client with 128 files.

**Open. One fix was built, and taken out.** While fewer than 64 files were left, the client read the rest of each stalled upload whose program had gone into its memory budget, and closed the socket.
It is [the patch](dead-uploads-fill-client.patch), which applies to the commit that added this page's present text. It passed the finder's script, and another model tester then broke it:

- With no file left, the question to the kernel failed, and that passed for "the program has gone". All 8 live uploads lost their answers, and the client grew to 543 MB.
- The sweep ignored the budget. With 16 MiB, half of 60 whole messages were cut, where 0.5.0 delivers all.
- It did nothing for small requests, a `unix:` proxy, `connect`, a forward or `run`.

Both losses are worse than a full client. A second try must treat "cannot ask" as "still there", stay within the budget, and cover requests that have left whole.

These too were reasoned, and not built:

| Option | Why not |
|---|---|
| Reset such an upload after a stated time | A program that writes and closes has sent a whole message, and a reader may pause for any time. Credit comes in steps of 128 KiB, so a slow reader looks like a stopped one |
| Refuse a service that has many stalled uploads | A burst fills the client before any has stalled, and it then never recovers |
| Keep some files from any one service | A client with one service loses them, and three services fill it all the same |
| Always move the bytes into memory | A hundred uploads would pass half the budget and slow every stream, in a client that has files to spare |

**Test.** `test_limits.py::test_abandoned_uploads_do_not_fill_the_client_and_still_arrive` is expected to fail.
So is `test_open_short_of_files.py::test_requests_whose_programs_have_gone_do_not_fill_a_client`, for small requests.
