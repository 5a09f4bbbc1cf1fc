# Running many nodes, and what broke

## The problem

The target is 1.5 million clients, and a client process takes about 10 MiB and a few descriptors. So
the load has to come from processes that hold thousands of clients, and whatever those clients share
makes the result better than the truth.

## What the crowd shares, and why no more

One verified `Chain`, one thread for puzzles and one budget for stream buffers. Every client has its
own guards, links, stems, cache and clock.

Sharing the chain hid a cost at first. A follower asked for entries after the *chain's* height, which
another client had usually just raised, so nearly every client would have waited at its guard for the
next entry and all would have been answered at once. A follower now asks from its own view's height.
The guards do the work that they would do for separate processes. Only the check of the signatures is
saved, and the copy of the roster, which is about 230 bytes a relay.

An application is an in-memory `Pipe` where a SOCKS socket would be. That saves two descriptors and
some system calls for each visit. Ordinary `client` and `serve` processes, driven by curl, run beside
the crowd so that a flaw in that short cut would show.

Machines exchange nothing to set up a run. Keys follow from the run's name, and who runs what follows
from the list of addresses. The other way, a coordinator that hands out cards, would have needed a
protocol and a way of failing of its own.

Records are counts in buckets of 10 ms, not a line for each visit: 13 million lines would not travel
in a few tens of megabytes. A visit is counted when it is due and again when it ends, so one that
hangs, or whose process dies, is a failure and not a gap. Its wait runs from when it was due.

## One frozen relay, and an overload that never ended

The first run had 30 relays, 3,000 clients in one process and 50 visits a second, on loopback. For
20 s every visit worked. Then one relay was frozen, and success fell to 34% and stayed there. The
clients' loop ran 9 s behind until the run ended.

| Tried | Success | The loop's longest lag |
|---|---|---|
| Nothing (one frozen relay, then two more lost) | 72.5% | 7.0 s |
| Idle pools replace lost stems within 30 s, and do not hedge (the same load) | 96% falling to 79% by slice | 5.0 s |
| The same code, with one relay frozen just before 30 s of traffic | 69.5% | 5.8 s |
| Also no hedges after four late replies in a row, and a bound on late stems | 8.0% | 4.9 s |
| Without that rule, but with the bound, and the loop reads all sockets before any timer | 100% | 0.1 s |

These are single runs on a machine that other work kept at a load of 60 to 150, and the code changed
in other ways between them, so only the last step is more than a hint.

The first guess was the herd: a down mark makes every idle client rebuild at the same moment. That is
real, and the fix was kept, since after a cut of 3% it would be a million stems. It was not the cause.

The second guess was hedging, since a visit may start 14 hedges and each client has a budget of its
own. Stopping them did not help, and that run held the clue: the clients burned a core while the
*relays* had little to do, and the log had thousands of "a guard does not answer", where only about 200
clients used the frozen relay.

The cause was in the event loop. A turn took at most 128 ready sockets, and then fired every timer
that was due. With 6,000 links and a backlog, answers lay unread while their time-outs fired. Clients
left healthy guards, dropped their stems, built others, and so made the backlog longer. Now a turn
takes all that is ready, and fires only the timers that were due when it looked. The same run then
logged 13 such lines. This is no quirk of the crowd: a relay has 4,000 links and the same loop.

## The roster at 3,000 relays

Expected to break, and did not. 3,000 relay processes and four authorities on one machine had a ring
50 s after the first was started. An authority then took a fifth of a core and 27 MiB.

An idle client did miss its budget, at 11.1 MiB. 7.6 of that was mapped code, and 2.4 was heap that
had been freed after fetching and storing a roster of 570 KB. Trimming the heap every 10 s and letting
the linker drop unused code gave 9.1 MiB. A fixed `mmap` threshold would have done the first too, but
would also have put page faults on the path of bulk streams. Packed relocations would have saved up to
another half a MiB, but the binary did not load with them.

## A node with no network burned a core

In the rehearsal, the CPU of hosts and of clients each rose by one core for exactly the minute that a
namespace was cut off. Freezing a whole test network showed the same, and a profile was all X25519.

| | A host with 40 services | 150 clients |
|---|---|---|
| Before | 100% of a core | 98% |
| A failing pool builds at most one turn's worth | 5% | 56% |
| And no handshakes for a circuit that has no link | 0.5% | 23% |

A pool that wanted more than 16 stems paused for 1 ms between turns, and the back-off after failures
was set only if no pause was running. Failed uses counted as demand, so it always wanted more than 16.
No automated test holds this yet, and what the clients still spend has not been profiled.

## Real machines

Each row is one run on virtual machines with a 50 ms round trip between them. Times are to the first
byte. The network between these machines is a tunnel in user space, which costs each end about 60 µs a
packet. Half of the packets are bare acknowledgements, because a circuit's answer comes later than TCP
will wait. So more than half of each machine went to the network, and packets cost more than handshakes.

| Commit | Size | Before the cut | After it |
|---|---|---|---|
| `d8016e8` | A tenth, with the whole flood, on 72 cores | Collapsed | |
| `4f4d2e5` | A tenth of the nodes, 400 visits a second | Held | 5.5% cut off: 83.6% success in all, and no recovery |
| `2bf007f` | 0.06 | Held | 96.6% in all, and 51 s to recover |
| `95acb9c` | 0.06 | 100%, p99 1.05 s | 99.27% in all, p99 5.7 s, and 41 s to recover |
| `6d90b99` | A tenth, on 34 workers | 100%, p99 1.14 s, CPU at 62% | 90.7% for about 90 s |

Nothing that broke had shown on one machine.

### Everyone heard of a roster entry at once

Idle machines were a third busy, and the tunnels dropped 2.6% of packets. Every client waited at its
guard for the next entry, so every entry was one burst of 150,000 answers. An idle client now rests
between requests, for longer in a larger network (up to 20 s), and the answers spread out. Idle CPU fell
from 33% to 14%.

### The repair was the overload

A cut of 5% takes a point from about one service in seven, and a pinned relay from many hosts. All were
mended at once, with a new descriptor each: five times the usual CPU for ten seconds, just when visits
needed their hedges. On one machine the relays went from 0.95 cores to 4.6.

`DialPace` mends at once only what a visitor is waiting for, and spreads the rest over about a minute.
The peak fell to 3.0 cores. Our first version counted a new point as one circuit, and so missed most
of its cost, which is the publishing that follows. It now counts as six.

### Hosts took the blame for other people's delay

What was left of the surge made relays 100 to 300 ms late. A host finds its capacity from just that
delay (`admission.md`), so hosts with no crowd at all cut their limit to 8 and said busy. Their visitors
then solved puzzles, on the machines of the relays, which made the delay last.

| A host may cut for a small delay only if | Result in the simulation |
|---|---|
| A point reports a queue | Fails a steady flood, in which the point sheds and has no queue |
| That, or 16 unanswered at one point, or a credit cut to a quarter | The first cut came one round late, and the queue that it left was excused: 1.1 s of queue where 0.3 is allowed |
| Its arrivals have doubled | A host that was held down saw few arrivals, and never ended its experiment |
| That, or it is already full (kept) | All cases pass. With the delay wandering between 100 and 500 ms, nobody is told busy, where dozens were |

The first two look for a crowd at the points. The last asks the real question, which is whether the
host's own load changed when the delay did.

With that rule the tenth came through its cut in 20 s and lost no visit begun after it (`ef45912`).

### An idle client's heap

Trimmed every 10 s, a client with a full roster swung between 8.5 and 11 MiB, since each entry copies
and encodes the whole state. Trimmed after each change, it stays between 8.6 and 9.8.

## The whole target

`journal/results-0.4.1/scale.md` has the run. We gave each worker the load that it had carried at a tenth, and expected
the costs that grow with the square of the relays to be the trouble: 4.5 million links. They were not.
A relay had 3,500 links within 100 s of the first ring, and a visit cost 18% more. Nothing had to
change for ten calm minutes.

But those 18% were the room that the tenth had needed for its cut. The tunnel's one thread was at 76% of
a core before the cut, and the hypervisor saw 88% of each machine in use.

| Seconds after the cut | Success of the visits begun | On one worker |
|---|---|---|
| Up to 6 | 99.95% | |
| 6 to 16 | 70% | Relays' CPU up by half, and clients' doubled. The host's loop 0.6 s late |
| 16 to 26 | 10% | Thousands of "a guard does not answer", of guards that were well |
| 80 | 0 | 1,070 dials and 7,600 repeated SYNs a second. A fifth of the CPU taken away by the hypervisor |
| 235, long after the cut ended | 0 | 960 dials and 9,600 repeated SYNs a second. 97% of the dials pending at 100 s were to live machines |

The authorities were not fooled: at 80 s they had marked down little but the relays that were cut off.

We had thought collapse cured by `overload.md`. That work starved *processes*, on loopback, where the
kernel delivers a packet at once and the queue stands in the relay, which can see it and refuse. Here the
queue stood between the machines. A relay had time to spare, and saw only neighbours that fell silent.
Our reading, from the counters and the code, is that three rules then feed each other:

- A link is closed after a ping goes unanswered for 2.5 s and four *usual* round trips. All its circuits
  end, and their owners build more.
- A dial gets 4 s for two round trips, whatever the last one took. Past 2 s a round trip, none succeeds,
  and each has cost both ends packets.
- The next circuit towards that peer dials again at once. TCP backs off for each connection, but a relay
  has 3,000 of them, each nearly idle, so nothing limits their sum.

That reading was half right: [congestion](congestion.md) has what it took. These were our ideas at the time:

| Idea | Its risk |
|---|---|
| Stretch the silence and dial limits by the delay that a node sees on *all* its links. One late neighbour is dead; all of them late is a queue | A node's own outage looks the same, and is found later |
| Back off between dials to one peer, and cap a relay's dials in progress | A relay that is back stays unused for longer |
| Refuse new circuits while that delay is high, as for a late loop | Others can raise the delay, and so cause refusals |
| Shrink the surge itself, which is hedges, new guards' links and repairs | Slower recovery where there is room |

The report hid part of this. It gave a run that never recovered the length of the cut as its recovery
time, which would have passed with a cut of a minute.

### The same on one machine

The kernel that we had lacks netem, so `tools/switch` carries packets between namespaces. Its first
version could not keep up with a ramp of 1,000 clients a second, and the network behind it never came up.
We took that for a fault of the tool, and made the ramp gentler. It was very likely this collapse, an hour before we
paid for it on 304 machines. The switch can now limit each machine's packets on purpose.

| Packets a second, with `--size 0.006 --relays 87` | Before the cut | After it |
|---|---|---|
| No limit | p99 0.97 s | Recovered in 10 s |
| 1,900, beside that run | All served, p99 1.35 to 2.8 s | 46% in the first 10 s, then under 1%, and none once the cut had ended |
| 1,900, at a load average of 120 | Collapsed by itself after 50 s | |
| 1,300, at that load | Under a third of the clients ever became ready | |

So a fix can be tried without hundreds of machines.

## Is a live service still called offline?

On 69 real machines, 0.3.0 told three visits of `tenth-on-small-machines` that a live service was `offline` while 3% of the machines were cut off.
The simulation of 3,000 relays had 237 such answers, and [now has none](cuts.md#all-3000-relays). Whether that holds with real TCP and full processors
takes that scenario's 134 cores, so one machine cannot say. The whole target waits until the simulation's p99 is under 2 s.

We ran it once, at 3a06dbfe, with BBR. The hypervisor saw 90% of the median machine in use before the cut. Processors can differ twofold between machines and runs.
**Nobody was told `offline`,** in any group, and no promise broke.

| | 0.3.0 | 3a06dbfe |
|---|---|---|
| Success up to the doubled minute, with the cut and the return | 99.89% | 99.999%: three `overloaded` |
| p99 of those, s | 4.55 | 2.61, against a goal of 2 |
| p99 of calm slices, s | 1.2 to 1.4 | **1.35 to 1.72** |
| p99 of the cut's first slice; of the return's worst, s | 10.9; 4.4 | 5.3; 4.8 |
| Success of the doubled minute's extra visits | 99.0% | 98.7%. The rest were `overloaded` or `busy`, and 1,880 a second were served in all |
| Packets; ms of the machines' CPU, for a visit | 328; 81 | 307; 80 |
| A relay's memory: median; most, MiB | | 22; 77 |

- The tail did not settle. It was 1.8 to 4.8 s from 30 s after the cut until the doubled minute, and rose again in the last minute, with no fault.
- Our first suspect is the measuring of relays, which was on, with all 1,000 unmeasured. Each authority sent 10 MB/s, and each worker 9.
  If a test's bytes cross six relays, they were over 40% of the workers'. We made no run without it. The log [bears that share out](measured-capacity.md#the-budget-that-bounded-nothing).
- The checker again judged none of the flood's replies, though all 36,956 were served. The rig itself was up to 1.4 s late.

## The two runs in full

This is the detail behind [scale.md](results-0.4.1/scale.md), as it stood shortly before 0.4.0.

Each was made once, on virtual machines 50 ms apart, with 10-minute periods. Workers had four cores, and
each authority had one. Traffic between the machines went through tunnels in user space, which took more
CPU than Lanternhouse did. Their processors can differ in speed by a factor of two.

| | The whole target | A tenth |
|---|---|---|
| Scenario and commit | `scale`, `9bdbfba` | `scale:tenth`, `ef45912` |
| Machines; workers among them | 304; 299 | 35; 30 |
| Traffic | 850 s, stopped early | 900 s |
| Rollovers | At 250 s | At 20 and 620 s |
| Relays replaced, about half of them silently | 37 | 4 |
| Cut off for two minutes, while services were publishing | 9 workers, at 594 s | 1 worker, at 370 s |
| Report | [Summary](scale/full.json), [slices](scale/full.csv) | [Summary](scale/tenth.json), [slices](scale/tenth.csv), [plot](scale/tenth.png) |

![Wait, failures, publishing and CPU at the whole target](scale/full.png)

Times are to the first byte, and a failure is infinite. The [groups](results-0.4.1/scale.md#running-it) are defined below.

| | Goal | Whole target, before the cut | Whole target, all of the run | A tenth, all of the run |
|---|---|---|---|---|
| Visits | | 5,902,456 | 8,353,030 | 869,087 |
| Success | 99.9% | 99.9996% | **72.7%** | 99.994% |
| p50; p99, s | 2 for p99 | 1.01; 1.22 | 1.04; **infinite** | 0.95; 1.14 |
| Worst slice's p99 before the cut, s | 3 | 1.37 | | **3.01** |
| Recovery from the cut, s | 60 | | **Never** | 20 |
| Success of `rare` | 99% | 100% | **72.9%** | 99.997% |
| Success of `wrong_clock` | 99% | 99.9996% | **72.7%** | 99.995% |
| Success of `flooded` | 99% | 100% | **71.9%** | 99.989% |
| Success of `witnessed` | | 100% | 73.6% | 100% |
| Wrong bytes | 0 | 0 | 0 | 0 |
| Violations found by the [history checker](results-0.4.1/faults.md) | 0 | 0 | **5,064 failed fetches** of 23,107 owed | 0 of 2,696 owed |

- The tenth's 3.01 s is in the slice that ended at the instant of the cut, whose last visits were still
  under way. It holds 51 of that run's 54 failures. The slices before it had at most 1.47 s.
- All 23 failures before the whole target's cut were resets, on visits to the 100 most popular services.
  A request that crossed a host's closing of an idle session ended so, at [about that rate](session-endings.md#making-room).
  Such a request is now served, which has not been run at this size.
- The flood's own count is written when it ends, so the whole target has none. In the tenth, all 75,597
  introductions were served.

| A machine's share in use: median; busiest | The whole target | A tenth |
|---|---|---|
| CPU before the cut, measured by the hypervisor over half a minute | 88%; 99% | 82%; 93% |
| CPU just after the cut, by the hypervisor | 100%; 100% | 92%; 98% |
| CPU before the cut, as the machines saw it | 61%; 91% | 51%; 72% |
| Memory, by the hypervisor | 11%; 15% | 7%; 11% |

These are from the whole target before its cut. In the collapse an idle client reached 11.1 MiB and a
relay 88.5. A star marks two runs of two minutes on one machine, with
3,000 relays, 2,000 services, 500 clients and 20 visits a second; there a service's memory is its host's, less
that of a host with one service.

At the whole target the tunnels had little room left before the cut, and the retries and repairs after it filled them. On a
sampled worker, TCP's round trips then were 0.9 s at the median and 3.5 s at the 90th percentile. Good
links were closed for their silence and dialled again: that worker began 1,000 connections a second, and accepted 70 to 300.
It was the same two minutes after the cut ended.

Relays now [measure their lag](../docs/protocol/link.md#lag), keep their links under [one window](../docs/protocol/link.md#the-shared-window), and
[refuse new circuits](../docs/protocol/overload.md) early. Hosts and idle clients hold back their upkeep. This tries that on one machine, with
29 workers, 290 relays, 9,000 clients and 60 visits a second. A worker is cut off for 55 s, and the traffic ends 55 s after it returns.

    sudo scripts/rig run collapse --set congestion=bbr --set machines.workers.packets=1900

`packets` is how many each machine can send in a second, and calm traffic is about 900. The period is near 600 s, and
services are publishing at the cut. Each had 8 AMD EPYC cores. Values separated by commas are separate runs.

| Packets a second | Commit | Success in the worst 10 s | In the last 10 s | Owed fetches that failed, of about 600 | Recovery from the cut; from the return |
|---|---|---|---|---|---|
| No limit | d383c3b | 100% | 100% | 0 | 20 s; 25 s |
| 1,900 | 57bfe26, with no window | 0 | 0 | 213 | None |
| 1,900 | d383c3b | 91, 85, 99% | 98, 100, 99% | 0, 0, 0 | 30 s in the third; **none** |
| 1,600 | d383c3b | **2, 16%** | **54, 86%** | **163, 58** | **None** |

Release 0.3.0 spends far fewer packets on repairs. At 1,600, with cubic, three real runs served every visit and failed no owed fetch.
One missed the goal for p99, with 2.13 s.
[The simulation](../tools/simulate/README.md) has three more.
In the runs above, the target's goals hold only with no limit. At 1,900 most visits are served, many of them 10 to 25 s late, and at 1,600 the network was still
climbing back when the run ended. **The machines of the full run had less room than that**, so a repeat needs more of them, or a smaller surge.
