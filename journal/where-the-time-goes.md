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
