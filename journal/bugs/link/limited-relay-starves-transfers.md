# A flood all but stopped the transfers of a relay with a low limit

**Found by** a model tester.

**How it showed.** Behind a guard with `--bandwidth 1MB/s`, six downloads got 6 to 24 kB/s in all beside 300 unpaid introductions a second. Bulk is owed 125, with its headers.

**Cause.** There were two.

- Bulk's eighth was worked out anew for each tick of 4 ms. Under about 2 MB/s a tick has fewer than eight cells, so it was nothing.
- That eighth went to whichever link was next in line, and one that had no bulk spent it on quiet cells. We counted 5% of bulk in one run.

**Fix.** The count goes on from tick to tick, and only links that have bulk take turns at its share.

| The downloads' kB/s | Runs |
|---|---|
| With the first fix | 32 to 161 |
| With both | 91, 103, 106, 106, 111, 135 |

They share the eighth with the host's circuits to its points, which a flood makes bulk too.

**Cost.** Visits through such a relay get no more than their seven eighths.

**Tests.** `LinksTest.BulkHasItsShareBesideACrowdUnderALowLimit` and `LinksTest.LinksThatHaveNoBulkDoNotTakeItsShare`.
