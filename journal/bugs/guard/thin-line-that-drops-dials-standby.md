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

**Open.** An origin that waited out any silence during a transfer would stay on a dead guard for as long. Counting TCP's repeats on the loaded link was not tried.

**Test.** Expected to fail: `OwnLoad.DownloadsOnAThinLineThatDropsPacketsCanMakeAClientDial`.
