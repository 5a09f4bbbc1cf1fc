# An older revocation undid `allow`

**Found by** a model tester.

**How it showed.** A listener with a `secret_key` was started again and allowed a contact whom its last run had revoked. The call succeeded, and the contact got `key_rejected`.

**Cause.** Allowing a key that was not known to be revoked left no trace, so the old descriptor's revocation won.

**Fix.** The record keeps the time of each `allow` until all hosts have compared their revocations, and lifts an older one when it comes.

**Tried, or wrongly guessed.** A starting host at first lifted any revocation up to 10 s after its `allow`, which could undo another host's later word. Only a descriptor that lists this host alone is now known to be older.

Stamps were at first plain network time, trusted to 4 s. That lags by up to 10 s after a start, so on real processes an `allow` before a `restart` lifted a `revoke` after it.

**What is left.** Two hosts' clocks may differ by 12 s, and within that a revocation wins. So one from up to 12 s before an `allow` undoes it, if the allowing host had not yet heard of it. A smaller margin could lift a later revocation.
It is a known issue: `RevocationLimits.OneFromSecondsBeforeCanUndoAnAllow`.

**Test.** `ClientRecord.AnAllowLiftsOnlyARevocationThatCameBeforeIt` and `ClientModel.TheLastConfirmedWordForEachClientStands`.

**In 0.5.0** [only `revoke` travels](../../only-revoke-travels.md), and `allow` asks first. No clock is left in it: `test_an_allow_asks_for_revocations_first_and_says_if_it_could_not`.
