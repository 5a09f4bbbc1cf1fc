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
[three final runs](results-0.4.1/scale.md#the-next-bottleneck), which cut later and had more CPU, gave figures more like the loser's than its own. We do not know why.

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

## The constants of lag and the window

This is the detail behind [protocol/link.md](../docs/protocol/link.md), as it stood shortly before 0.4.0.

The round trip comes from the handshake and from pongs. A first sample over 200 ms, or a later one that is 1 s over twice the estimate,
may span a stall, so another ping follows. One under half the estimate replaces it.

A relay's *lag* is how long packets queue on its own way into the network. While it is asked for first
hops, it pings one of the links that it dialled, drawn at random, every 800 ms at most, or four times the lag up to 2 s. It prefers peers over 2 ms away. Unless the last pong is
over 30 ms late, that is also no more than once for eight circuits. If it is, the next three pings are 150 ms apart.
A sample is the round trip less that link's quickest. The lag is the least of the last four, in the order of asking, and one over 10 s old counts as 0.
A pong that has not come counts as late as it is by now, where that raises the lag. The lag is at least the wait for the [shared window](../docs/protocol/link.md#the-shared-window).

A link's *quickest* round trip starts at half of the dial's time. Through a proxy it starts at the whole, and a guard's answers lower it as pongs do.
It rises when the route has become longer: to the least of six or more samples in a row that span 30 s, are each 20 ms late or more and
at most 1 s long, and differ by no more than a sixth of the rise. Refusals, and echoes that tell of a queue, are not samples.

Both waits under [Silence](../docs/protocol/link.md#silence) grow by four times the lag. Neither they nor a dial's limit grow past 15 s.
Above 40 ms of lag, the wait before a ping is 1 s longer still, and a late sample is not followed by another.

| | |
|---|---|
| A link leaves its place | When TCP has had what it sent acknowledged, or 1 s past its quickest round trip, which counts as 300 ms at most |
| It is *late* | At 100 ms past TCP's smoothed round trip. That counts against one link at most once in 2 s |
| A round | Ends when half a window of links, and at least 6, have been late or timely |
| The window starts at | 16 |
| After a round in which most were late | It shrinks to 0.7 of its size, or of the part in use if no link had to wait, and no less than 3 |
| After one in which a link had to wait, and under a third were late | It grows by 40%, or by 5% within 10 s of shrinking |
| After each 5 s in which none waited | It doubles or loses a quarter, towards 16 |
| The longest wait in line | 4 s |
| Links to anyone else, a relay's second link, and one to a relay that is marked down and has been silent since | Take no place. They wait as long as the first in line has, up to 200 ms, so that origins see the lag |
| While most cells are bulk | Nothing waits |
