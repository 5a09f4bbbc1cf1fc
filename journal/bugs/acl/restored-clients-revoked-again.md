# A thief's revocations outlasted its keys

**Found by** a model tester.

**How it showed.** The owner superseded the keys and restored the list of clients, as the guide said. The host erased the client again within 40 ms.

**Cause.** It carried every revocation over to the new keys, published them, and merged them back. A thief could also use the highest stamp, which no `allow` lifts.

**Fix.** The record knows which revocations this host made. Under later keys the rest are stamped no later than that moment, so an `allow` lifts them.
For those, `NAME.revoked` has the last word over the record and over the host's own earlier descriptor.

**What failed.** At first later keys dropped the rest. A model tester showed that a revocation which the owner had made on the seized host was lost with them, so a host with an older list served that client.
Words that 0.4.0 had stored counted as the host's own, and so outlasted the cure.
Then the rest got the least stamp, and another model tester showed that an older `allow` on a third host outranked them.

Until then a seized host can still revoke any client everywhere. It has all that an honest host has, and `revoke` on any host is promised to reach all, so no rule can tell the two apart.
So it is a known issue: `RevocationLimits.ASeizedHostCanRevokeAnyClient`.

**Test.** `ClientRecord.LaterKeysDropAThiefsRevocationsAndKeepItsOwn`, `ClientRecord.LaterKeysKeepASiblingsRevocationUntilAnOlderFileIsRestored`.
