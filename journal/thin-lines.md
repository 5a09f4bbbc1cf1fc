# A live host on a thin line was called offline

The host ran in its own network namespace, behind a router that held both directions to a rate, with a
queue of 200 ms or 1 s. One client downloaded without end, and another made 20 first visits, one a second.
There was no other delay, TCP was BBR, and the machine's load average was 25 to 130 on 32 cores. Each cell is
one run, as served / `busy` / other, and each row adds to the one above.

| | 512 kbit/s, one download, 200 ms | 1 s | 5 Mbit/s, 50 downloads, 200 ms | 1 s |
|---|---|---|---|---|
| The links of 0.1.0 | 1 / 13 / 6 | 0 / 18 / 2 | 0 / 0 / 20 | 0 / 6 / 14 |
| Writes sized to the line | 0 / 0 / 20 | 1 / 10 / 9 | 3 / 6 / 11 | 0 / 0 / 20 |
| A bulk channel stays bulk until it is empty | 10 / 10 / 0, and 0 / 0 / 20 | 1 / 11 / 8, and 7 / 6 / 7 | 20 / 0 / 0 | 20 / 0 / 0 |
| In its place: 32 cells without emptying make it bulk | 6 / 14 / 0 | 9 / 10 / 1 | 20 / 0 / 0 | 20 / 0 / 0 |
| A point calls a late host busy | 9 / 10 / 1 | 1 / 19 / 0 | 20 / 0 / 0 | 20 / 0 / 0 |
| All, on a later commit | 20 / 0 / 0 | 20 / 0 / 0 | 20 / 0 / 0 | 20 / 0 / 0 |
| The same, with uploads | 20 / 0 / 0 | 20 / 0 / 0 | 18 / 2 / 0 | 20 / 0 / 0 |

The limit came after the links were open in the first two rows and the third row's first runs, and before
in the rest.
 We did not find why the later commit serves so many more at 512 kbit/s. It has new rules for
guards and vanguards, and for mending sessions.

We first blamed the socket: a link wrote 256 cells at once, and the kernel kept 128 KiB more, which is
6 s at 512 kbit/s. Sizing both to 50 ms of the measured rate left under 9 kB unsent, and by itself
made things no better.

The larger cause was the order of sending. A channel was quiet while it kept under 100 cells a second, and
a quiet channel whose cells had waited kept its turn. A thin line holds every download under that rate. So
fifty downloads took turns of 32 cells, 2.6 s a round, and a single one kept its turn for ever. The third
row mends only the first of those, since a lone download might never become bulk at all.

With those fixed, answers can still be late, from loss or a deep modem. A point took 3 s of silence for
death even from a host that had just answered after 2 s. It now remembers that for 10 s, says busy and
`crowded`, and ends the registration at 6 s as before. The price is that a slow host which then dies is called
busy for up to 6 s.

The fifth row's one failure was a reset after success. We read it as the host forgetting a session whose client
it had not heard in 15 s, while that client was asking to resume. Such a hello now restarts the wait.

## What is left

At 512 kbit/s, one visit a second takes two thirds of the line or more, and the download falls to 100 to
170 kbit/s. In the third row visitors made 17 to 25 attempts a visit, since their own links had no
delay. Nothing here limits that. A line whose queue passes 6 s still loses its points.

Bulk on fast links was not timed again, since the machine was too loaded. A busy link reaches the old batch of 256 cells
within about twenty writes.

## When the thin line is the guard's

With a host's guard held to 20 kB/s for 13 s, 21 of 83 visits on real processes were told `offline`. The simulation shows why. The
guard's queue grows to several seconds, so the points hear nothing for 3 s and say gone. The host has two standbys, but leaves a guard only
for silence, and any cell answers a probe. Cells keep trickling through, so it often stays.

We built the obvious cure: a guard whose *pong* is 1.5 s late races the standby, as a silent one does. It is the commit "Try leaving a
guard whose pong is late", which the next one reverts. Simulated, with 24 relays:

| Case | As it is | Leaving a late guard |
|---|---|---|
| The guard at 20 kB/s; four seeds, with queues of 0.2, 1 and 5 s | 893 of 956 served, 45 `busy`, 18 `offline` | All 977 served |
| The host's own line at 0.5 Mbit/s with a queue of 2 s, and ten downloads; four seeds | 116 of 156 served, none `offline`. No guard was left | 74 served, 40 `offline`. A guard was left in three |
| That line, and a flood of 200 a second | No guard was left | In three of four |
| A host with a 250th of a core, and that flood | No guard was left | In all four |

We had thought that the race would protect a host whose own line or CPU is the trouble, since the standby is behind it too. But the
backlog stands in the guard's connection, and the standby's is empty. So any visitor could walk a weak host through all three of its guards,
and watch it happen. We kept the outage. A cure needs a sign, which no visitor can give, that the queue is not the host's own.

## A flood on a thin line

Those controls found a fault in the host as it was. Behind 1 Mbit/s up and a queue of 200 ms, a flood of 200 a second broke `replies`:
some introductions were accepted and then got nothing for 12 s, and others got a greeting after busy. At 2 and 5 Mbit/s, 12 runs had none.

The host's log showed its limit on joins going 42, 15, 67, 160, 321, on a line that is full at 8. [Each cut is an
experiment](admission.md#timing-stems-in-place-of-joins): a delay that outlasts a halving is somebody else's. That holds for a queue that grows with the load. A
modem drops what does not fit, so its delay is the same under any load that fills it. With excuses turned off, six seeds of six passed.

Now a delay is excused only at half of a load that has run without any, or at the least limit. Each cell is the runs that broke
`replies`; the introductions that got nothing, and two answers; and the honest visits served. A run of 25 s has 5,000 introductions.

| | 1 Mbit/s, 25 s | 1 Mbit/s, 90 s | 0.5 Mbit/s, 25 s |
|---|---|---|---|
| Before | 10 of 12; 17, 240; 250 of 297 | 6 of 6; 320, 361; 400 of 499 | 11 of 12; 14, 59; 207 of 297 |
| **That rule** | 2 of 12; 0, 1; 297 | 2 of 6; 0, 20; 495 | 11 of 12; 12, 68; 217 |
| A least limit of 2 in place of 8, alone | 10 of 12; 17, 240; 250 | 6 of 6; 363, 460; 401 | 11 of 12; 14, 59; 206 |
| Both | 3 of 12; 0, 3; 296 | 5 of 6; 21, 10; 490 | 11 of 12; 12, 37; 219 |

Our first try, no excuse while the delay is still falling, changed nothing in the six seeds that we compared. The lower least limit looked necessary in a model, and gained nothing.

What is left at 0.5 Mbit/s comes mostly from the start: a host begins with a limit of 128, which is many seconds of such a line. With both changes and a first
limit of 32, no run of 12 broke the rule at 1 Mbit/s and two of six did at 0.5, with nothing silent; at 48 it was one and one. But at 32 a sudden
crowd at a strong host waits 0.2 s longer, and honest visitors' p95 in `AdmissionTest`'s flood rises from 1.73 to 1.92 s over 12 seeds, which
takes one of that test's three past its 2 s. We left it at 128.

```toml
duration_s = 25
warm_up_s = 45
lead_in_s = 3
machines = [
  { name = "a", authorities = 1 },
  { name = "relays", count = 24, relays = 24 },
  { name = "hosts", hosts = 1, services = 1, up_mbit = 1, down_mbit = 8, queue_ms = 200 },
  { name = "clients", clients = 200, wrong_clocks = 0 },
]
traffic = [
  { kind = "visits", rate = 1, sizes = [1000], weights = [1] },
  { kind = "flood", from = "clients", rate = 200, count = 8 },
]
```
