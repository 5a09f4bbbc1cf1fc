# A transfer on a thin line that drops packets makes its node dial a standby

**Found by** a model tester, with [random loads](../../steering-guards.md).

**How it shows.** On 400 kbit/s with a queue of 60 ms, 2 of 3 real clients dialled another guard during their own uploads, and 5 of 6 after the first fix for the other colour's load.
After the second, these simulated runs of 8 had a dial, with BBR and ten downloads. A host's may be a new dial of the same guard.

| Line, kbit/s; queue, ms | Clients | Hosts |
|---|---|---|
| 128; 200 | 8 | 3 |
| 400; 60 | 5 | 5 |
| 1,000; 60 | 1 | 0 |

**Cause.** Such a queue holds two to five packets. BBR keeps it full, so other links lose their pings again and again, while TCP's round trip shows almost no queue. That looks like a silent guard.

**Mostly fixed.** Beside a transfer of under 150 cells a second, an origin dials its own guard afresh, twice, before it dials a standby. A new connection has no back-off, and shows the address to nobody. A link that ends there is dialled once more too.
And the other links' cells now count towards what excuses a late guard, before its second is dialled for a trial.

| Runs of 24 in which another relay was dialled | 128; 200 | 400; 60 | 1,000; 60 |
|---|---|---|---|
| Clients, before | 18 | 13 | 1 |
| With fresh dials | 17 | 6 | 0 |
| And the other links' cells | 16 | 1 | 0 |
| And one more dial for a link that ends | | 0, and 3 of 48 fresh seeds | |
| Hosts, before; with the first two | 15; 12 | 2; 0 | 0; 0 |

**Not taken.** TCP's repeats cannot be counted in a download, since the guard makes them. Taking any link that shows a queue of 100 ms for a transfer left 5 clients of 24 at 128 kbit/s, and 13 hosts. It would slow every escape from a dead guard in a congested network.

**Cost.** Beside such a transfer, a silent guard of the other colour is left after 11 or 12 s, where it was 7 to 9. That was 16 s while even an overdue link that ended was dialled once more. Just after a visit in the other colour, a client's first trial can wait a second or two.

**Open.** The first two seconds of a transfer, and lines of 128 kbit/s, on which a transfer gets too few cells through to be seen.

**Tests.** `OwnLoad.DownloadsOnAThinLineThatDropsPacketsSeldomMakeAClientDial` and `DownGuards.AreLeftBesideATransferThatFillsAThinLine`. Expected to fail: `OwnLoad.DownloadsOnAVeryThinLineCanMakeAClientDial`.
