# A client that was deleted while its host was stopped was not revoked

**Found by** a model tester.

**How it showed.** The other host served all ten visits. The same edit with a reload revoked the client on both.

**Cause.** Three places compared lists: `Membership` at a reload, `Host` at a start, for the setting alone, and the control socket for a restart.

**Fix.** `ClientRecord` holds both lists as last applied, and every decision. Its `admitted` is the one answer, and every way in goes through `ClientKeeper::configure`. That also reads the record when a public service becomes private, which had ignored `NAME.revoked`.

**Tried, or wrongly guessed.** Deleting a key that was already revoked at first counted for nothing. The model found that another host may have allowed it in between, so it now revokes again.

**Cost.** A line that is put back no longer lifts a revocation at a reload. It never did at a start, and the file may be an old copy.

**Test.** `ClientModel.TheLastConfirmedWordForEachClientStands`, which plays random actions on three hosts against a plain model, and `test_a_reload_from_public_to_private_reads_the_revocations`.

**In 0.5.0** [only `revoke` travels](../../only-revoke-travels.md). A start and a reload both shut the client out on that host alone, and ask for a command.
