# Where a visit's time goes, on real machines

**The question.** At a tenth of the target the p99 is 2.8 s, and four fifths of the slow visits meet no slow guard. In which step do they wait, and are the machines busy or waiting?
One machine cannot say: the tenth takes about 100 cores, and the whole 1,000.

**How it is measured.** A crowd adds up each served visit's steps, in bands of 0.1 s by the whole wait. Each machine reads the kernel's counts every 10 s, for itself and for each of our processes. It is all under `time` in the rig's report.

**The limit is 0.925 s.** A first visit crosses 18.5 link round trips of 50 ms, one after another: 4 to look up, 4 to introduce, 3.5 to meet and 7 for the request. On one idle machine it takes 0.94 s.

## The tenth, to choose what to speed up

`whole-target:slow-tenth`, once, with the product of 9007253c, on 45 workers of three cores ([the report](scale/tenth-9007253c.json)). It served 99.997% of 338,026 visits, with a p50 of 1.13 s and a p99 of 2.74 s.

| Mean seconds | Lookup | Introduction | Meeting | Request | Tried again |
|---|---|---|---|---|---|
| The limit | 0.20 | 0.20 | 0.175 | 0.35 | |
| The typical visit | 0.24 | 0.26 | 0.22 | 0.43 | 3% |
| The slowest 1% | 1.05 | 1.31 | 0.95 | 0.96 | 65% |

The quickest 90% of the workers spent 14% of their cores' time in our code, 6% in our system calls, 28% on carrying packets, 1% in the rig and 1% waiting for the disk. The hypervisor took 11%, and 39% was idle.
The two slowest workers, with a p99 of 4.7 s, had 33 and 39% taken. In every slice some worker lost 37 to 64%.

**What we took from it.**
- On one machine nearly all of the tail is before the descriptor, in a client's stalled guard. Here it is in every step. So slow relays must leave the draw, since no hedge helps a request on a circuit that is already built.
- A worker needs half of its cores, so one that loses the other half queues. Over half of that need is packets. So fewer packets shorten the tail too.
- We guessed that our processes waited for a core, and thought of asking the kernel for shorter turns. A relay does wait 2.5 s for each second that it runs. But that is about 0.1 ms for each packet, or 5 ms of a typical visit's extra 200. We did not try it.

## The tenth again, after each change

Each is one run. The last two are on the same machines, and the first on others.

| Build | Served | p50; p99, s | The slowest 1%: lookup, introduction, meeting, request | Packets a visit | Taken from the median worker |
|---|---|---|---|---|---|
| 9007253c | 99.997% | 1.13; 2.74 | 1.05, 1.31, 0.95, 0.96 | 317 | 11% |
| [466e8cd8](scale/tenth-466e8cd8.json), with [late marks](late-marks.md) | 99.996% | 1.17; 2.40 | 0.94, 0.93, 0.71, 0.85 | 303 | 18% |
| [And](scale/tenth-fewer-packets.json) [quicker late signals](late-signals.md) and [fewer packets](delayed-acknowledgements.md), before they were merged | 99.998% | 1.15; 2.30 | 0.84, 0.85, 0.56, 0.79 | 269 | 12% |

Every failure in the last two was `overloaded`, at a client whose guard was throttled or cut off.

## The whole

[One run](whole-target-0.5.0.md) at 01474a82: 3,000 relays, 400,000 services, 1.5 million clients and 10,000 visits a second, on 450 workers.

| | The limit | Half | 90% | The last |
|---|---|---|---|---|
| **Machines:** when its services had all published, s after time 0 | -45, by the rig's pace | -40 | -40 | -30 |
| When its clients had all joined | -45, likewise | -30 | -10 | 220 |
| The p99 of its visits, s | 0.925 | 4.7 | 7.3 | Over 1% failed |
| | **The limit** | **Typical** | **From 90 to 99%** | **The slowest 1%** |
| **Served visits,** mean s: lookup | 0.20 | 0.29 | 0.77 | 2.99 |
| Introduction | 0.20 | 0.31 | 0.80 | 2.72 |
| Meeting | 0.175 | 0.24 | 0.52 | 1.80 |
| Request | 0.35 | 0.48 | 0.82 | 1.56 |
| **In all** | **0.925** | **1.31** | **2.92** | **9.06** |
| Tried again | | 10% | 48% | 62% |
| | | **The quickest 90% of workers** | | **The five last** |
| **Cores' time:** computing in our code | | 18% | | 18 to 20% |
| Sending and receiving: our system calls | | 7% | | 8 to 10% |
| The same: tunnels and interrupts | | 29% | | 6 to 15%* |
| Waiting for the disk | | 0.6% | | 0.4 to 0.7% |
| The rig | | 1% | | 1% |
| Waiting for the hypervisor | | 12% | | **40 to 58%** |
| Waiting for a packet or a timer | | 33% | | 6 to 16% |
| Our loops' wait for a core, for each second on one | | 2.0 s | | 3.8 to 5.3 s |

\* That row is what the others leave, so it is too low wherever stolen time is also charged to a process.

**The typical visit is within twice the limit, and the p99 is seven times it.** 71% of the typical one is the links' delay.
**The last machines were last because they were slower:** the hypervisor took half of their time, and they sent fewer packets than the rest. Nine failed over 1% of their visits, and the column has five of those.

**What stands in the way.** Machines are busy, so each needs less to do. Two thirds of their work is carrying packets, 302 for a visit, of which about 200 carry data.
A visit whose client or host is on a full machine cannot go around it. Nor may a guard be marked for a queue, since a visitor could then [have it named](late-marks.md#pinnable-relays). Together those were two thirds of the visits over 2 s.

## The whole again

[The second run](whole-target-0.5.0.md#the-second-run-on-490-workers), at 807072a3 on 490 workers, beside [a tenth on 60](scale/tenth-50898a34.json).

| | The limit | Half | 90% | The last |
|---|---|---|---|---|
| **Machines:** when its services had all published, s after time 0 | -45 | -40 | -40 | -40 |
| When its very last client had joined. All but 475 of 1.5 million had by 0 | -45 | 20 | 110 | 210 |
| The p99 of its visits, s | 0.925 | 3.5 | 4.7 | Over 1% failed |
| | **The limit** | **Typical** | **From 90 to 99%** | **The slowest 1%** |
| **Served visits,** mean s: lookup | 0.20 | 0.24 | 0.58 | 1.74 |
| Introduction | 0.20 | 0.26 | 0.60 | 1.64 |
| Meeting | 0.175 | 0.22 | 0.39 | 1.91 |
| Request | 0.35 | 0.43 | 0.62 | 1.38 |
| **In all** | **0.925** | **1.15** | **2.19** | **6.68** |
| The same in the tenth | | 0.96 | 1.29 | 2.47 |
| | | **The quickest 90% of workers** | **The same in the tenth** | **The five last** |
| **Cores' time:** computing in our code | | 15% | 10% | 16 to 18% |
| Our system calls | | 6% | 5% | 7% |
| Tunnels and interrupts, as a remainder | | 29% | 24% | 13 to 19% |
| The disk and the rig | | 1% | 1% | 2% |
| Waiting for the hypervisor | | 10% | 6% | **37 to 48%** |
| Waiting for a packet or a timer | | 38% | 55% | 13 to 19% |

With room to spare, as in the tenth, the typical visit is about 4% over the limit. The last machines are again the ones that the hypervisor starves.
A client's CPU fell by a fifth from the first run. Reviewing only the roster entries that concern it was meant to do that, but the machines also differ.

**A few clients of most crowds joined minutes late, which is new.** About 1,100 were not ready at -50 s, and that number halved only every 30 s. In the first run it fell to none in 40 s, but for its three slow crowds.
On one machine, with 6% of the relays throttled while 6,000 clients joined, one was over 40 s late with this build and none with f5e1bff0, in one run each. The narrower review is the first suspect. It is not traced, and is in the known issues.

## The whole, after the work on its tail

[One run](whole-target-0.5.1.md) at e876bb07, on 490 workers, on a day when the hypervisor took far less.

| | The limit | Half | 90% | The last |
|---|---|---|---|---|
| **Machines:** when its services had all published, s after time 0 | -45 | -40 | -40 | -40 |
| When its clients had all joined | -45 | -40 | -40 | -30 |
| The p99 of its visits, s | 0.925 | 1.96 | 2.04 | Over 1% failed |
| | **The limit** | **Typical** | **From 90 to 99%** | **The slowest 1%** |
| **Served visits,** mean s: lookup | 0.20 | 0.21 | 0.43 | 1.02 |
| Introduction | 0.20 | 0.21 | 0.41 | 0.70 |
| Meeting | 0.175 | 0.18 | 0.23 | 0.70 |
| Request | 0.35 | 0.36 | 0.43 | 0.72 |
| **In all** | **0.925** | **0.96** | **1.50** | **3.14** |
| Tried again | | 0% | 42% | 47% |
| | | **The quickest 90% of workers** | | **The five last** |
| **Cores' time:** computing in our code | | 13% | | 13 to 22% |
| Our system calls | | 5% | | 6 to 8% |
| Tunnels and interrupts, as a remainder | | 30% | | 2 to 39% |
| The disk and the rig | | 1% | | 2 to 3% |
| Waiting for the hypervisor | | 3% | | **16 to 64%** |
| Waiting for a packet or a timer | | 48% | | 10 to 19% |

**The typical visit is 4% over the limit, and the p99 is 2.2 times it.** Four of the last five machines lost half of their time or more to the hypervisor. The fifth probably had a slow processor.

**What stands in the way.** Three in five of the slow visits had an end or its guard on a starved or faulted machine. A visit cannot go around its own end, and privacy sets how soon it may leave a guard. [The run's account](whole-target-0.5.1.md#the-p99) has the counts.
Our relays' CPU is [not what is left](wake-ups.md): its floor is under half of today's, but nothing that we tried came nearer, and a worker spends more on carrying packets than on all of our code.
