# Abandoned uploads filled a client's files

**Found by** a model tester.

**How it showed.** One service's backend stopped reading, and a program's uploads to it timed out and were tried again. With 256 files, 196 uploads made the client say `client_full` for every service, for good.

**Cause.** [An ending waits behind the bytes before it](../../resets-behind-bytes.md). Those were in the application's socket and needed credit, so each upload kept its file after its program had gone.

**Fix.** While fewer than 64 files are left, the client looks every 2 s for stalled uploads whose programs have reset or closed their sockets. It reads the rest of each into memory, and closes the socket.
The bytes still arrive if the backend reads again. They count against their own session in the memory budget, which is what lets them go.

These were reasoned, and not built:

| Option | Why not |
|---|---|
| Reset such an upload after a stated time | A program that writes and closes has sent a whole message, and a reader may pause for any time. Credit comes in steps of 128 KiB, so a slow reader looks like a stopped one |
| Refuse a service that has many stalled uploads | A burst fills the client before any has stalled, and it then never recovers |
| Keep some files from any one service | A client with one service loses them, and three services fill it all the same |
| Always move the bytes into memory | A hundred uploads would pass half the budget and slow every stream, in a client that has files to spare |

**Cost.** A client that is short of files spends memory in their place, up to a socket's buffers for each upload.

**Left.** No clock ends such an upload, and it keeps its session, of which a client has 8,192. One that came through a forward or `run` keeps its files, since the door holds its last bytes.

**Tests.** `test_abandoned_uploads_do_not_fill_the_client_and_still_arrive` fails without the fix for both endings. `StalledUpload.*` has the cases.
