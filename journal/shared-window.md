# One window for all of a relay's links

The [rules for congestion](congestion.md) were found with 87 relays. With 290 the same network still collapsed for good, at a
limit that it had seemed to bear. The cause was TCP, and the cure is a [window across links](../docs/protocol/link.md#the-shared-window)
and [less upkeep under strain](../docs/protocol/overload.md#at-an-origin).

## How we knew

We raised the relays only so that idle clients would rest as long as they do at full size. But with ten times the links, each
is nearly idle, and its TCP never learns that round trips have grown. A throwaway build counted each role's work, and read the kernel's counters.

| Each second, on 28 machines limited to 1,300 packets | Calm | 15 s after the cut |
|---|---|---|
| Writes by relays, clients and hosts | 15,400 | 10,200 |
| Segments that TCP sent again | 2 | 18,200 |
| Packets offered | 26,500 | 46,500 |

Each repeat also earns an acknowledgement, so nearly all of the limit went to packets that had already arrived. We had counted
dials and SYNs after the run at full size, and never this. That it was the cause there too is an inference.

To test the idea we told the kernel to wait longer, with `ip route ... rto_min`, at 1,600 packets a second:

| TCP's least wait | Upkeep held back | Success in each 10 s from the cut |
|---|---|---|
| 200 ms, as usual | No | 48%, then none |
| 1 s | Yes | 83, 18, 2%, then none |
| 3 s | No | 77%, then 21 to 57% |
| 3 s | Yes | 82 to 95% while cut off, and 100% afterwards |

So both were needed. The route is no cure: it takes root, and a packet that is really lost then costs 3 s.

## What we tried

Each cell is one run of `bench/scale/rehearse --size 0.006 --relays 290`, with publishing under way and a cut of 60 s. Four or five
ran at once on four cores each, which were over 90% busy when we looked, so only large differences mean anything. The column for 1,600 leaves out
the first 20 s, except in its first row.

| Build | At 1,900: success from the cut on | At 1,600 |
|---|---|---|
| 57bfe26 | 83%, 4%, then none | 48%, then none |
| Upkeep held back, and no window | 80 to 99% while cut off, and none soon after the return | |
| A window judged by TCP's round trip, with clients' links exempt | 97 to 100% | Under 5%, though repeats fell to 500 a second |
| Clients wait in the same line; no link waits over 1 s; fewer pings | | Under 10%. What passed the window after 1 s brought repeats back to 6,000 |
| Clients wait 200 ms at most, and links 2.5 s (kept, with 2 s) | 97 to 100%; 99 to 100%; 96 to 100% | With 150 ms for late: under 5%, then rising 30 s after the return |
| Late only when TCP has sent again, or is about to | | The same in three runs, with 10,000 repeats a second in the one that we counted |
| Late by the *quickest* round trip, with an excuse for others' queues (d31d996) | 92 to 97%; 93 to 99%; and 25 to 97% in a run that stalled for 4 s | Under 20%, then rising, in two runs |

The last is the stricter rule, since TCP's estimate follows a growing queue upwards. But it also cripples a relay that shares its line
with an upload, and so needed more code to excuse that. It did no better, and we took it out. That comparison is weak: the kept rule's
[three final runs](../docs/scale.md#the-next-bottleneck), which cut later and had more CPU, gave figures more like the loser's than its own. We do not know why.

Eight more runs met their limit while clients were still starting, by our mistake. All had upkeep held back, and one had no window. They began
at 0 to 50%, and all climbed, through the cut, to between 57 and 96% within 140 s.

## What we had wrong

**We trusted a small model.** Its 87 relays had few, busy links. They also answer all waiting clients at once when the roster changes, which
at 1,300 packets a second was a burst that the full size does not have. We had been tuning against that.

**We hid the queue from the origins.** With clients' links exempt from the window, a guard refused at once, the client saw no lag, and asked
again in 200 ms: 4,100 refusals a second. A signal that moves into user space must still reach those who act on it.

**We kept a silent host's registration for 15 s.** A host behind a long queue lost its points at 3 s, and dialling them again lengthened the queue. But
losing them is also how a host that wakes learns to look for a standby, and `test_standby.py` failed. It is now 6 s, which is less than a standby waits.

**We counted links, and not relays.** A [reading](code-reading.md#a-fifth-reading-of-the-shared-window) showed that one listed relay could open enough to fill the window.

## What it costs, and what is left

- A write may cost one more system call, and one that meets a full window waits 10 ms or more.
- A relay whose line suddenly gains a queue from another program is slow until its links' TCP has learned the new round trip.
- Relays on one machine get equal windows, so the busiest waits longest, and it is often a host's guard. That is our guess at why
  the window does so much worse at 1,600 than a patient kernel did.
- Any burst of bulk switches the window off for some seconds.
- A client that was refused may have no circuits ready for five minutes, and its next visit then builds them.
