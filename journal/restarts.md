# Why a restart of the relays never ended, and where a cut's tail goes

All figures are simulated, one run each. *Medium* is a scenario of `scenarios/` scaled to 14 machines, 84 relays and 9,500 clients, with the same load for each relay.
It takes a minute or two of CPU in place of ten.

## The restart

**The problem.** In `restart-relays-packets` the relays are away for 5 s, and nothing was served in the 225 s that followed. Counts by cause showed why: in the first
minute about 90% of all packets were clients' connections, at 7,000 to 15,000 dials a second. Queues stood at 5 s and a dial has 4 s, so nearly every one was wasted and begun again.

| Medium | Seed | Served in the whole run | Every slice over 99% from |
|---|---|---|---|
| Neither rule | 7 | 8%, all before the restart | Never |
| An idle client rests for 0 to 120 s before it dials | 7 | 8% | Never |
| The same, and again after each failure | 7 | 30% | Not in 105 s |
| A relay resets its origins' links | 21 | 7% | Never |
| **Both** | 7; 21 | 83%; 86% | 45 s after the return |
| Both, with one dial at a time for each colour and a rest after each failure | 21 | 85% | 55 s |

The runs of seed 7 also had an early form of [passes](passes.md), and the one with both rules reset every link.

Neither rule is worth anything alone. We had guessed that the reset was a detail. But a killed relay's kernel closes each link in four packets, and repeats them in a full queue.
One dial at a time gained nothing and would slow a visit's way to its standby, so it was left out. The rest is in `GuardWatch` and not in `Links`, where a dial that
was only waiting would have looked like a silent guard, and could have moved the client.

At full size, on seed 21, which was not tuned on, 99% are served from 65 s after the return. The goal was 45 s. The p99 stays just over 2 s for two minutes more, while each client's
first visit dials its guard. Five owed fetches failed, and seven visits were falsely `busy`. `restart-small` went from 14% to 100%. No restart under a packet limit was run on real processes.

**The cost.** After a cut (medium `cut-packets`, seeds 21 to 24, with passes), visits of the machines that stayed did worse with rests: 99.4, 98.5, 98.0 and 97.8%, against
99.7, 99.5, 99.2 and 98.8%. Those of the machine that returned did better: on seed 23, 315 of 376 in the last 40 s, against 218 of 374. Without rests its own dials keep
its queue at 3 to 4 s, so probably its relays come back into use only after the run's end.

**Not cured.** Medium `restart-packets`, where the clients restart too, serves nothing for 145 s, as before. Rests from the start, one dial at a time and 15 s for a dial cut the dials
from 2,300 to 500 a second, and still nothing was served. A client that starts dials both guards and builds two stems, whether or not anyone wants a visit.
The next thing to try is a start that waits for the first visit.

## The tail of a cut

With no limit on packets, and 7% of the relays cut off, the p99 of the first three slices is 5.0, 5.0 and 4.2 s. So it is no queue. Most of it is visits whose own guard is dead, which nobody can refuse for them:
the step must be overdue, the ping too, then come 2 s of grace in a large network, and then the standby's dial, trunk and stem.

| Change | Result |
|---|---|
| No grace | 2.6, 3.9 and 2.2 s. Medium `cut-packets` 99.3% against 98.5%; medium `surge5-packets` level; `collapse-small` 73.0 and 73.7% against 76.7 and 77.4%. All with passes |
| A relay does not dial a next hop that is marked down | Medium `cut-packets` 98.9% against 99.4%. In medium `silent10-packets` a p99 of 6.9 s against 6.8 |

Neither was kept. A relay already refuses at once a neighbour that it found silent. The grace should go where the standby answers in its usual time, which tells a dead guard from a full network. That is untried.
