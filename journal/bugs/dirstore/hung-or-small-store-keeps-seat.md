# A directory whose disk hung, or whose store was too small, kept its seats

**Found by** a model tester.

**How it showed.** Two seats' disks stopped answering, and after a third died nothing could be published. Two with a `--storage` under half of their share said "catching up" until the ring expired, and after one crash an acknowledged descriptor could not be fetched.

**Cause.** A relay told the authorities that it could not store only after a commit had ended in failure. Its `status` had a second copy of that rule.

**Fix.** `Directory::why_it_cannot_store` is the one fact, for the authorities and `status` alike. It also covers a commit that has taken 30 s, and a seat that lags while it refuses three peers' copies for want of room, which two liars cannot bring about. Waiting for the store to reach twice its limit failed: peers that send the same page each use up their share first. New rings do not go by it yet.

**Test.** `HungDisks.TwoAreReplacedSoThatAnotherSeatCanDie` and `Directory.SaysThatItCannotStoreIfItHasNoRoomToCatchUp`. Both failed without the fix.
