# A service that returned to `any-key` admitted nobody

**Found by** a model tester.

**How it showed.** After reloads to private, public and `any-key`, every client got `key_rejected`, and `status` was healthy.

**Cause.** `any-key` was a list with one well-known key, which was revoked when it left the list.

**Fix.** It is a mode of the record, and a change of mode changes no client's standing.

**Test.** `ClientModel.TheLastConfirmedWordForEachClientStands` and `ClientRecord.TheSettingThatRelease040StoredStillCounts`.
