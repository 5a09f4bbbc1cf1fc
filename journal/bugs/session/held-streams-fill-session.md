# Streams that a client had forgotten filled its session

**Found by** a model tester.

**How it showed.** A visitor abandoned 512 uploads to a port whose backend did not read. Each later connection of that identity, to any port, was confirmed and then reset.

**Cause.** A host [keeps a reset stream](../../resets-behind-bytes.md) until its backend has read it, so its count of streams can be far above the client's. It promised streams without a look at that count, and reset them at its limit of 512.

**Fix.** A host that keeps 128 such streams, or dials for them, sends Drain and promises no more. The client goes to a new session, and the 256 streams that it may have or have been promised still fit.

Only refusing the promise would have kept the client on the full session, at one more round trip for each connection, and would not have helped `--quick-connect`.

**Cost.** Such a visitor makes a new visit after each 128 abandoned uploads.

**Test.** `HeldReset.ThoseThatPileUpSendTheClientToAnotherSessionBeforeThisOneIsFull`.
