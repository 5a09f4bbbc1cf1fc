# A reload froze a host with thousands of services

**Found by** a model tester. With 9,000 services and a hard-linked backup of `keys/`, SIGHUP stalled a stream for over two minutes, and reset it. Making 10,000 keys took 145 s.

**Cause.** The report named one. Reading and two profiles found more:

| What | Cost | Now |
|---|---|---|
| Each key that was made, or had a second link, listed `keys/` for drafts | Square | A new file has no name until it is whole |
| Each new key listed `keys/` for a name in capitals | Square | Once for each reload |
| Each service searched the whole configuration for `standby` | Square | Once |
| Each subscription to the roster swept all the others | Square | When the list has doubled |
| Each `add` sorted every other service's key | Square | An index |
| Five syncs for each new service, in turn, at 2.7 ms | 135 s | Up to 64 threads, whose syncs the file system commits together |
| A reload read every key and list twice, on the loop | Linear | On the disk's thread |
| A whole `status` every 5 s, only to log troubles, and twice a second for a listener to events | A stall of 1.1 s, even when idle | `health`, with a quarter of the fields |

One `syncfs` for all new keys would be quicker than threads. But a key would have its name before its bytes were safe, so a power cut could leave an empty key, which stops the next start.

Lists of clients are read again as the last step on the disk's thread, and installed in its callback. With the first reading alone, a client that was revoked in between would be let back in.

**Figures.** 10,000 services, 24 relays, one run each at a load of 60 to 90 on 26 cores. A stall is the longest echo on an open stream.

| Seconds | Before | After |
|---|---|---|
| Making the keys | 167 | 5.0 |
| Longest stall while idle | 1.14 | 0.26 |
| A reload, and its longest stall | Over 120 for both, with 9,000 | 1.4 to 1.7, and 0.27 |
| The stall when a reload removes 9,999 services, or adds them | | 0.53, 0.81 |

The last row was measured before the sweep of subscriptions was fixed. `status` and `--metrics` still list every service, on the loop.

**Test.** `test_large_hosts.py`.
