# A line that had become longer was taken for a queue, for good

**Fixed for hosts and clients, and open for relays.** With 550 ms added to 8 relays of 24, 1 visit of 1,048 was still `overloaded`, and 150 took over 10 s, on a loaded machine.

**Found by** the model tester for the core.

**How it showed.** A host whose round trip grew from 30 to 150 ms kept dead points for a minute, or ten with the authorities down. So did one
behind a proxy that confirms before it connects. Idle relays whose routes had grown by 550 ms refused circuits.

**Cause.** Lag is a round trip less the link's quickest, which never rose. It began at half of the dial's time, which is too low behind such a proxy.

**Fix.** The quickest rises to a delay that has held steady for 30 s and is at most 1 s. Through a proxy it begins at the dial's whole time.

**Tried, or wrongly guessed.** A least over a window was thought through and dropped: any queue that outlasts the window would become the quickest,
as in [the collapse](../directory/collapse-small.md).

We later [built it](longer-line-taken-for-a-queue.patch), with a window of 30 s. It passes the test with jitter, and four seeds of `collapse-small` served about as many (6,458 against 6,481).
But it fails `MinRtt.IsNotRaisedByAStandingQueue`, so a relay in a steady overload would stop seeing its queue. No rule on these samples alone can pass both tests for a good reason: they vary by 21% of the
rise in one, and 22% in the other. A cure needs other evidence, such as the neighbour's word on its own queue.

[A second patch](longer-line-idle-node.patch), to 29aef343, uses other evidence: a node that has sent under 16 kB/s for 30 s makes no queue, so it takes that time's least for distance, whatever the jitter.
The samples of the expected failure then pass for an idle node, and a standing queue still raises nothing at a busy one. `collapse-small`, `surge-small` and `restart-small` served the same within one visit, on two seeds each.
It was not kept. It leaves every busy relay and host as they are, and an idle client would forget a queue that others make. Those scenarios hardly try that, since five of the six pairs served exactly as many. It has not run on real processes.

**Cost.** A queue of under 1 s that stays within a sixth of its length for 30 s is taken for distance, until it next drains.
A longer line whose jitter is over a sixth of the rise still counts as a queue. A relay pings one link at a time, so the more links it has, the later it learns.

**Test.** `MinRtt.RisesToARouteThatHasBecomeLonger` and `MinRtt.IsNotRaisedByAStandingQueue`, and the expected failure `MinRtt.ALongerRouteWithJitterCanPassForAQueue`. Why relays still refused has not been traced.
