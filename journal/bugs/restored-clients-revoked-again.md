# A thief's revocations outlasted its keys

**Found by** a model tester.

**How it showed.** The owner superseded the keys and restored the list of clients, as the guide said. The host erased the client again within 40 ms.

**Cause.** It carried every revocation over to the new keys, published them, and merged them back. A thief could also use the highest stamp, which no `allow` lifts.

**Fix.** The record knows which revocations this host made. Later keys drop the rest, and each remaining host brings its own again. Nobody is let in by that alone.

Until then a seized host can still revoke any client everywhere. It has all that an honest host has, and `revoke` on any host is promised to reach all, so no rule can tell the two apart.
So it is a known issue: `RevocationLimits.ASeizedHostCanRevokeAnyClient`.

**Test.** `ClientRecord.LaterKeysDropAThiefsRevocationsAndKeepItsOwn`.
