# Checking the directory on real processes

## The problem

The simulation runs the directory's state machines, but not the daemons around them: the client's
`fetch`, network time, guards, LMDB and the event loop. This check is model-written, from the brief
and the protocol pages, and reads only what a user can ask a daemon.

## What makes a fetch owed

"At most k−1 seats down or not sure" needs to know who was sure, and when.

| Option | Why not, or why |
|---|---|
| Trust the fault driver's own list | It does not know when a restarted seat has caught up, and is of no use on other machines |
| A fixed grace after each fault | Hides exactly the slow recoveries that matter |
| **Poll each relay's `status` on one connection** | Chosen. Two answers in a row come from one process, so the span between them is known to be well |

A relay that is unsure of any arc counts as unsure of all. That could excuse everything, so the
driver demands that all be sure within 45 s of each fault, and the checker prints how many fetches
were owed: over nine in ten. An old revision and "not found" are never excused.

A running client returns the newest revision that it has seen, which would hide an old one from the
directories. So three clients are killed and restarted every two seconds.

Partitions are nftables rules. On loopback every node has one address, so each runs in a group of
its own, and connection tracking marks a connection with its dialler's group. A proxy in front of
each listener cannot tell who is calling, and so can only isolate a node, not split a network.

## What it found

1. **A fetch failed with all five of its seats well** (55 in the first two minutes). Early in a
   period, a dead service's descriptor is still the last period's. The lookup gave up if the new
   period's arc had no quorum, so that it would never answer with an older period. But the promise
   is to that descriptor's own seats. It now answers from them, and says `later_unknown`. The
   simulation had asserted the old behaviour, and now allows the older period only with that flag.
   Falling back only when the new period shows no hint was considered. It still breaks the promise
   when the new descriptor is stored but cannot be acknowledged.
2. **That fix gave old revisions** (5 in the next run). The older period's result was replaced by
   the client's remembered descriptor of the newer period, which no quorum had confirmed. Such a
   client now says `no_quorum`.
3. **A new client stayed in the last period for 13 s.** Any first entry within 45 s of the wall
   clock confirmed network time, and a one-minute period's allowance is 15 s. Now it must be under
   10 s old. The stale entry was inferred from the history, and then reproduced in a unit test.
4. **Every daemon hung under faketime** with a clock ahead, or behind by more than the machine's
   uptime. Asio arms a due timer with an absolute time of 1 ns, which libfaketime shifts. The first
   fix, `ASIO_DISABLE_TIMERFD`, did nothing, since this Asio has no such macro. A relative timerfd of
   our own cured it. The loop has since left Asio, and `test_time.py` keeps the case.

## Where the checker was wrong

- It first demanded the new period from its first instant. Network time starts at the newest entry,
  up to 10 s old, and the promise is within a period. So the last period's descriptor is allowed for
  10 s, and is held to that period's acknowledgements.
- It demanded the last period's descriptor of a client that had already returned the next one's.
  That client owes the next one's, by that arc's seats. The first form of this rule also blamed three
  fetches that began before the rollover, with four of their own five seats frozen.
- The first test for rollovers took the median over periods of each slice's p99. It passed a run in
  which two publishing windows of ten had a p99 of 7 and 8 s. It now judges every slice.

## Power cuts

SIGKILL keeps the page cache, so it says nothing of `fdatasync`. Each node gets an ext4 image, and
`EXT4_IOC_SHUTDOWN` without a journal flush drops what was not synced. Removing `fdatasync` alone
was a poor control: LMDB writes its meta page with `O_DSYNC`, so seven stores were damaged, which
the relays noticed, and they never became sure. With both removed, all 16 fetches were violations.

## Rollover under a starved CPU

With a one-minute period, 1,000 services publish within 15 s. That took the nodes from about 1.4 to
2.3 cores. On a quiet machine the window could not be seen: at 3% CPU pressure its slowest visit took
1.1 s. With other work holding the pressure at 50 to 70%, every host slowed together, the load
generator itself fell behind, and the median reached 16 s. It cleared within seconds of the window's
end. Publishing does not give way to visits; whether it should, at a period of hours, is untested.
