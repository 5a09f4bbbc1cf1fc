# A relay that kept restarting never erased its old handshake key

**Found by** a model tester who tried the fixes.

**How it showed.** Restarted every 50 minutes, it still had the first key on disk after 30 hours.

**Cause.** The fix of [day-without-authorities](../guard/day-without-authorities.md) counted the hour since the listing
in memory alone.

**Fix.** The time of the listing is stored.

**Cost.** `handshake-keys` has format 2. Format 1 is still read.

**Test.** `HandshakeKeysTest.RestartsDoNotPutOffTheErasure`.
