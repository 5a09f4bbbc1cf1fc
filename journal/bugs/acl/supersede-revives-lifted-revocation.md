# Later keys brought back a revocation that `allow` had lifted

**Found by** a model tester.

**How it showed.** A client was revoked on one host and allowed on another, which was then restored from `keys/`. After later keys it was erased.

**Cause.** Later keys drop the lifts that a host did not make itself, since a thief may have. Which ones it made was stored outside `keys/`.

**Fix.** `keys/NAME.hosts` has them too.

**Left.** 0.4.0 kept no such record, so its lifts can still be dropped. Repeat the `allow`.

**Test.** `test_later_keys_undo_no_allow_of_a_restored_host`, which failed without the fix.

**In 0.5.0** [only `revoke` travels](../../only-revoke-travels.md). A lift stays on its host, and later keys drop none. Those that 0.4.0 stored count as the host's own: `ClientRecordTest.LaterKeysUndoAThiefsLiftAndNoneOfRelease040`.
