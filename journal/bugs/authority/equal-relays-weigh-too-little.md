# Equal relays weighed a step too little

**Found by** a model, when [an unrelated change](../../fork-queue.md#why-it-is-not-merged) turned the test of measuring red.

**How it showed.** Ten relays carry 375 kB/s each. After ten minutes their median weight was 250 in 8 of 12 simulated runs, on seeds 6 to 17. The test's own seed gave 375.

**Cause.** There were two. An authority's log showed the first: its first result was about 250 kB/s, and the next six about 170.

- An unmeasured relay that had been used once counted as 1 kB/s. So the first to be measured took nearly every other place on all six paths, often two on one, and was the limit.
- Only the download's own cells counted, and a slow relay sends an acknowledgement for about every three. That left 250 of 375, where the step needs 252.

**Fix.** An unmeasured relay counts as the median of the measured ones, and cells count at both ends.

| Seeds 1 to 12 | Median result, kB/s | Runs whose median weight is 375 | Whose least is |
|---|---|---|---|
| Before | 204 to 250 | 6 | 0 |
| The median for an unmeasured relay | 252 to 255 | 12 | 5 |
| And both ends' cells | 342 to 346 | 12 | 12 |

**Not chosen.** The bytes that the authority's links send are nearer still to what the relay sends. But a hostile guard could raise those for an accomplice, by pinging.

**Test.** `Measuring.NoneOfTenEqualRelaysWeighsAStepTooLittle`.
