# After a rollover, visitors reset streams to a host whose keys were good

**Found by** two model testers, with periods of 60 s. Their controls held.

**How it showed.** Streams were reset once the descriptor of their session had expired.

| Case | Reset | With 0.4.0 |
|---|---|---|
| Six of eight directories' disks are full | 5 of 10 | None |
| The successor of a draining process is stopped | Every run | None |
| A private host gives way to one that does not admit this client | 4 of 4 | Reset too |
| Two hosts share with eight loops each, and one is replaced | 9 of 18 | Reset too |

**Cause, by reading.** A session ends if the next period has no descriptor, or one that does not list its instance: that is how a visitor leaves a host whose keys have run out.
But full seats are sure and empty, a replaced process does not publish, a client may be unable to read the new descriptor, and a full descriptor leaves out instances that drain.
The first two are a cost of [the fix for keys that ran out](expired-keys-keep-serving.md), and begin with `fixes1`.

**Fix.** Each case looks to the visitor as a seized host would, so it needed other evidence: the host now [proves the new period's key](../../key-proofs.md) within the session.

**Left.** That takes both ends on 0.5.0, and the start of `steady`. `BeforeProofsStart.AStreamCanEndIfItsHostIsNotListed` is expected to fail.

**Tests.** `KeyWatchTest.AProofKeepsAHostThatIsNotListedOrCannotPublish`, `LongDrain.KeepsItsStreamsThoughItCannotPublish`, `KeyProofTest.*`.
