# A flood all but stopped the transfers of a relay with a low limit

**Found by** a model tester.

**How it showed.** Behind a guard with `--bandwidth 1MB/s`, six downloads got 6 to 24 kB/s in all beside 300 unpaid introductions a second. They are owed 125.

**Cause.** Bulk's eighth was worked out anew for each tick of 4 ms. Under about 2 MB/s a tick has fewer than eight cells, so it was nothing.

**Fix.** The count goes on from tick to tick.

**Not traced.** Afterwards another model tester measured 51, 66 and 138 kB/s, the first on shared cores. In the finder's run with relays at 150 to 500 kB/s, before the fix, 19 streams stood for up to 170 s with no reset. That was not run again.

**Test.** `LinksTest.BulkHasItsShareBesideACrowdUnderALowLimit`.
