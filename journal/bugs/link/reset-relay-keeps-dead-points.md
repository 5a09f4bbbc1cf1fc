# Quiet hosts were `offline` for minutes, on circuits that had broken unseen

**Found by** the model tester for the core.

**How it showed.** A relay's machine was reset and came back too soon to be marked down, or while the authorities were down. Or the connections between
relays carried nothing for 130 s. Visits were then `offline` for up to 262 s, while the host said `reachable`. After an outage of its own, a quiet
host mends only one point at once, so one such circuit was enough.

**Cause.** An idle link sends nothing, so the hop before kept its dead circuits until TCP's keep-alive, after 600 s. A relay pinged a neighbour only if the roster marked it down.

**Fix.** Between relays, a link that has a channel gets a keep-alive after 25 s, and ends if none is answered in 27 s more. One whose data has had no acknowledgement for 35 s is pinged. A relay also pings a neighbour that the roster names as a new incarnation, which is quicker.

**Tried, or wrongly guessed.** The ping alone came first, and misses cuts and all that happens with the authorities down. Probes 25 s apart left 4 hosts of 10 offline after the cut: the link
outlived it, and the news of the closed circuit waited in TCP's back-off. Quicker probes left 2, since the kernel sends none while it repeats data. Weighed on paper: pings on idle links would close those to relays that are only
slow, where the kernel answers a keep-alive. An echo on each service's point crosses eight links, and each service needs its own.

**Cost.** Two packets in 25 s on each such link that is idle. We estimate a million of them at the target's size, so up to 3% more packets. A cut of 27 to 52 s now ends idle circuits that might have outlasted it.

**Test.** `CutLink.*`, `OneHost.ItSoonMendsPointsWhoseMachinesWereResetTooBrieflyToBeMarkedDown` and `OneHost.ItMendsDeadPointsOfWhichTheRosterSaysNothing`.
