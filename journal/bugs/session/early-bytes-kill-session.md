# Many requests at once ended their own session

**Found by** the model tester for streams.

**How it showed.** 200 connections each sent 32 KiB before they were confirmed. 182 were reset, with an older
stream.

**Cause.** Early bytes were queued whatever the window. Past 2,048 records over it, the outbox took its own
side for an abuser.

**Fix.** Early bytes that find no room stay with their stream, and go first when it gets its turn.

**Cost.** Such a request leaves a round trip later.

**Test.** `Streams.EarlyBytesOfEveryStreamWaitForRoom`.
