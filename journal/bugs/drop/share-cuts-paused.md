# A paused download ended short, and cleanly

**Found by** the model tester for connectors.

**How it showed.** A reader that paused for 380 s got 2 of 30 MB and a clean end. A steady reader of 1 kB/s
was once cut too.

**Cause.** The site gave up after 120 s without progress, and closed its Unix socket. The host cannot tell
that from a finished response.

**Fix.** The site's socket file is gone. The host asks the server for a pipe, whose two ends share an
`Ending`, so a response that is not whole resets the stream. The time limit applies only while all 128
connections are taken.

**Considered, and wrong guesses.** A Unix socket that is closed with a byte unread does give its peer an
error, so peeking at the request would have signalled a cut. It could not have told the site that a response
arrived, which [share-says-sent-too-soon](share-says-sent-too-soon.md) needs.

**Cost.** An idle visitor keeps a thread for as long as there is room.

**Test.** `Exchange.APausedReaderIsWaitedFor`, `Server.OnlyAWholeResponseEndsCleanly`.
