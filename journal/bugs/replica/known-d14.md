# Three reports that were never explained

**Found by** a reading of the journal (d14). We looked at each again at 216a2dd. One is explained, and two did not come back.

| Report | Now |
|---|---|
| Simulated stores that [lied about their writes](../../simulation.md#making-the-checks-fail) gave no old revision | Explained, and no bug. `Directory::put` reads the record back after the commit, and vouches only for what it finds, as it did then. With every store dropping its writes from 5 s on, 7 publishes failed, where none does otherwise. So nothing newer was acknowledged, and none of 238 fetches was old. Turning the stores back instead made 57 old |
| A [revision after two hosts had settled](../../standby.md) | Not seen in 12 runs of `test_two_live_hosts_settle_on_one`, which still requires that the revision stays. 40 schedules of `SeveralHosts.ExactlyOneServesSoonAfterFaultsEnd`, from seed 9,000, each ended with one host. The contest has changed since, so the first report cannot be traced |
| [UBSan in `~Host`](../../code-reading.md) | Not seen in seven runs of the whole suite under ASan and UBSan, the last at 216a2dd. Nor did ThreadSanitizer report anything. The changed header remains a guess |

**Fix.** None.

**Cost.** None.
