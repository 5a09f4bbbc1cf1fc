# An hour of churn

## The problem

A table that gains a few bytes for each visit passes every test, and kills a relay in a month.
LeakSanitizer does not see it, because the memory is still reachable. [The soak](results-0.4.1/soak.md) has the
load and the last result.

## Judging "level"

| Choice | Why |
|---|---|
| Anonymous resident memory | All resident memory includes the mapped program and descriptor store, which the kernel pages in and out |
| The medians of the middle and last thirds | The first third is caches filling. Medians are not moved by the burst at each rollover |
| Descriptors summed over all relays | One relay's share changes with each ring |
| Periods of a minute | Sixty rollovers in the hour, where the default would give none |
| Work that ends badly: missing addresses, dropped streams, killed hosts and relays | Those paths are the likeliest to forget something |
| 99% of the work must succeed | A network that does nothing is level too |

## What kept growing

| What | Then | Commit |
|---|---|---|
| A relay's memory of ephemeral keys climbed for two hours, towards 2.6 MiB of small nodes | A flat table of 683 KiB | 904e376 |
| A host's replay memories, one for each point, doubled as they grew | They grow by a quarter | bbc0cb5 |
| Growing them left holes in the heap: 16 to 20 bytes a visit in a model of 45 tables | Blocks of 512 bytes, and 14 in that model | 54b9427 |

Each is bounded, but an hour cannot tell a distant bound from none.

Two runs of an hour then failed on the hosts, which gained 16 to 29 bytes a visit. The one that reloads rose by
0.33 MiB at b39b20b and 0.41 at 8a6881d, where the limit is 0.25.

A wrong guess: at 40 minutes the first record passed, and we reported no leak. The limit is an amount and the
thirds grow with the run, so a steady slope passes early and fails later. Read the slope, not the early verdict.
We did not raise the limit to fit the replay memories, since that would hide a real leak of the same size.

## Finding the rest

A preloaded `malloc` wrote each minute's live bytes by call stack, with the allocator's own totals. There was no
leak, and the reloads had nothing to do with it: that host is also the one with the bulk streams.

| What | How much | Then | Commit |
|---|---|---|---|
| Hellos, kept for as long as the key | 14 bytes a visit | Forgotten with their period | f1ef13d |
| Expanded keys of idle circuits that had carried bulk | 590 KiB in one host | Freed when the session idles: 77 to 150 KiB, for the busy ones | d699cfd |
| Free heap, which follows the largest burst so far | 0.7 to 1.3 MiB in that host | Trimmed every 20 s | c24439b |
| The pool of spare cells, which does the same, and pins pages | One relay's gained 213 KiB in 16 minutes | Emptied 5 s after it grows | da9a867 |
| Kept roster entries, in every daemon | 150 KiB an hour, for over three hours | No more than a snapshot weighs | 7acac09 |
| Sessions of killed clients | 2 KiB each, for 15 minutes | Left: they may resume | |

With all of these, that host had 1.77 MB live at minute 16 and 1.78 at minute 36.

A client was trimmed after each roster entry. Without the pool, it was then at 2.4 or 2.9 MiB about equally often, as
bursts came and went, and the median of such a record jumps. That trim is for large rosters, and now runs only for them.

## Bounding the replay memory

| Way | Why not |
|---|---|
| Retire a key after a few hundred hellos | A descriptor, and six circuits, for every hundred visits or so. Cached descriptors go stale, and the revision tells directories how busy the service is |
| Retire it by age | The same, and 400,000 idle services would publish for nothing |
| A time in the hello | It shows the client's clock, or a lag that its guard can cause. While the authorities are down, ends that disagree about the time would fail to meet |
| A challenge from the point | The point is who replays |

So the hello names its descriptor's period. That tells the service nothing that it could not learn by listing
other points in each period, and costs no circuit. Safety rests on no clock: a period whose table was dropped is
refused for good. With the default period a host levels off in 4.5 hours, not in one; the soak's hour is sixty periods.

## The runs

All shared three CPUs with each other and with builds. The host is the one that reloads, in MiB for each ten minutes.

| Code | Minutes | Host | Judged |
|---|---|---|---|
| Hellos forgotten, and no more | 29 | 4.44, 4.75, 5.00 | Stopped: still rising |
| With idle keys and trimming | 39 | | Stopped: a relay had stepped up by 0.44, and a client by 0.45 |
| The same (44e4862) | 60 | 3.90, 4.30, 4.26, 4.28, 4.32, 4.37 | Passes, but a relay rose by 0.20 and a client by 0.18 |
| With spare cells and entries | 42 | 3.73, 4.16, 4.17, 4.11 | Passes; no daemon rose by over 0.12 |
| The same, seed 2 | 39 | 3.79, 4.46, 4.34, 4.33 | Passes; none by over 0.09 |
| With the client's trim | 23 | 3.71, 4.19, 4.20 | Fails: the host, whose idle sessions were still filling, by 0.27, and a relay by 0.29 |

That relay was not profiled. One that becomes a busy origin's guard or vanguard does need more, and the judge cannot
tell that from a leak. In the run with seed 2, a stall of 3 s at minute 11 grew the host's heap by 0.9 MiB. What was
live fell back at once, but half a MiB stayed resident, and most of it was still there 25 minutes later.

Two more full hours passed, at 57bfe26 and d383c3b, with no daemon rising by over 0.11 MiB. In the first, 119 visits were reset after their last
byte. Each came as other work took the kernel past its limit on orphaned sockets, which all namespaces share.

## Trying to reach the bound

`--services 1 --rate 200` puts 100 visits a second on one service's keys, so that they should be retired within
the hour. One such run at 8a6881d proved nothing. Other work starved its first ten minutes, in which 42,382
visits were turned away or failed; none of the later ones did. That burst left the hosts at 19.2 and 6.1 MiB, with free
heap that would hide slow growth. The first then stayed at 19.2, and the second at 6.1 for over half an hour
before it rose to 6.6. The judge failed it for that, for the failed work, and for one client's open files (80 to
89). It is worth repeating on a quiet machine.

A try for 0.3.0, with one service on each host and the usual rate, proved nothing either. It had one core of a machine whose load
reached 62, so 14% of visits were `overloaded`, and we stopped it after about 22 minutes. One relay had gone from 34 open files to 40, which was not traced.

## The run that passed

This is what [soak.md](results-0.4.1/soak.md) gave shortly before 0.4.0.

**The soak passes.** This is one run at commit 8398fcd, on 2 AMD EPYC virtual CPUs that another soak shared for half of it.
All 90,804 visits, 8,963 streams and 17,976 misses went as they should, through 295 changes, and no daemon
ended by itself. The journal has [other runs](soak.md#the-runs).

Each cell has the medians of the middle and last thirds, for the daemon of that role that rose most.

| Role | Memory, MiB | Open files | Disk, MiB |
|---|---|---|---|
| Authority | 0.94, 0.94 | 38, 38 | 0.01, 0.01 |
| Relay | 2.08, 2.14 | 43, 43 | 0.09, 0.11 |
| Client | 2.76, 2.74 | 21, 22 | 0.01, 0.01 |
| Host | 4.04, 4.07 | 13, 13 | 0.01, 0.01 |

The relays held 334 descriptors in both.

## A run of 0.4.1 on a full machine

A soak of 0.4.1 had failed at a load near 120, for the open files of 14 daemons and one host's memory. It was repeated at 2cc9557f, pinned to two cores that other work also used. The load's median was 23 in the first half hour, and 107 over the whole.
All 89,717 visits, 8,931 streams and 17,874 misses went as they should. **The judge failed it again,** for one host's memory alone: 4.12 to 4.38 MiB, where 0.25 more is allowed.

| That host, in MiB, from minute | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|
| 10th percentile | 3.69 | 3.93 | 3.90 | 4.03 | 3.95 |
| Median | 4.01 | 4.08 | 4.27 | 4.44 | 4.22 |
| 90th percentile | 4.31 | 4.31 | 4.67 | 4.82 | 4.73 |

Its floor is level from minute 20. Its peaks grew once the machine was full, and are given back within seconds, so this is no leak. It is the host with the bulk streams, which probably wait in it when it is starved. It was not profiled.

No daemon's open files rose. They move in waves: an authority's medians for five minutes lay between 39 and 48, and ended at 42 or 43. One relay's count follows the number of relays that froze in the last ten minutes, with a correlation of 0.82.
Those are the links that [close when the roster drops their relay](bugs/network/links-to-frozen-relays-never-close.md). A wave in the last third could fail the judge, and may be what did.

The judge was not changed.

**On 0.5.0.** At cc519e25 a model tester ran the whole hour on four cores of its own, with its limits unchanged, and it passed. After 19 minutes three authorities had still been over the limit for memory.
