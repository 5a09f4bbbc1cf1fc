# A host was `offline` for minutes after a relay's machine was reset

**Found by** the model tester for the core.

**How it showed.** After an outage of 15 s, quiet hosts had mended one point of three. That point's machine was reset, and was back in 2 s.
Visits were `offline` for up to 157 s, while the host said `reachable`.

**Cause.** An idle link sends nothing, so the hop before kept its dead circuits until TCP's keep-alive, after 600 s. A relay pinged a neighbour only if the roster marked it down.

**Fix.** It also pings one that the roster names as a new incarnation. The reset that answers closes the link and its circuits.

**Tried, or wrongly guessed.** Weighed on paper: mending a second point at once doubles the urgent repairs after a cut, and fails if both are hit. A heartbeat on each point costs every idle service.

**Cost.** One ping on each link of a relay that has restarted.

**What is left.** With the authorities down nothing names the new incarnation, and the link waits for its next cell or the keep-alive.

**Test.** `OneHost.ItMendsPointsWhoseMachinesWereResetTooBrieflyToBeMarkedDown`.
