# A point called a host unheard that was answering all the time

**Found by** the rig's `flood:slow-guard`, which failed on eight cores. A simulation with CPU to spare gave nearly the same ledger, so that was not starvation.

**How it showed.** Of 28,000 introductions, 1,475 to 3,293 tries were told unheard, in three runs. Only `busy` tells a visitor what to pay, so honest ones could not get ahead of the flood.

**Cause.** The host's guard was full. The host cannot see that queue, so it said *behind* and gave the most credit, 2,048. The point paced itself to about 50 and held 185 more. It called those busy only if it held its whole credit.

**Fix.** A backlog of 32 is a lack of room too, while the host has just spoken and has not been slow in the last 10 s. A backlog that grew in a pause still says nothing.
[An earlier patch](../../fork-queue-busy.patch) took ten with no such condition, which would call a host busy after any stall of its vanguard.

**Result.** None was told unheard in three runs. Two simulated floods among stalling relays gave the same ledgers as before.

**Left.** On a path so thin that the host falls silent for a second, it counts as slow, and its backlog is still unheard.

**Tests.** `IntroPointTest.ABacklogIsToldBusyWhileItsHostAnswersWhateverItsCredit`, and `ABacklogThatGrewInAPauseOfItsHostIsNotToldBusy` for the other side.
