# Later keys undid an `allow` that followed one on a host of 0.4.1

**Found by** a model tester.

**How it showed.** A revoked client was allowed again on a host of 0.4.1, and then on one of 0.5.0. When the signing keys were superseded, the second host struck it off.

**Cause.** The old host's `allow` made the client's common stamp even, so the new host's found nothing to lift under that name. Later keys make even stamps odd, since a thief may have forged them.

**Fix.** `allow` lifts every entry of the client, whether or not that counts at the time.

**Left.** An `allow` that 0.5.0 stored in that state is no different on disk from a thief's forgery. Repeat it.

**Test.** `ClientRecordTest.LaterKeysUndoNoAllowThatFollowedOneOnAHostOf041`.
