# A request that was written ahead failed, though a host was serving

**Found by** a model tester, in a recorded load. The first row was a known issue.

| How it showed | Failed |
|---|---|
| A lone host lost power, and was back or replaced | Any such request, for 2 minutes |
| The same, with plain curl under `run` or behind a forward, which see no proxy and choose nothing | 12 of 16 |
| A lone host came back at a new address after 15 s | 24 of 24 |
| A standby was added after the session began, and the first host then lost power | 12 of 12 |

**Cause.** Since [0.5.0](../../delay-window.md) a request left with its Open however long a lone host had been silent. If that session was dead, the request might have arrived, so no other session could take it.

**Fix.** That is taken back. A request leaves ahead only within 10 s of hearing from the host, as in 0.4.1. Later ones wait for the host's word, and can move to a new session. The flag by which a proxy said that its application had written ahead is gone.

Mending each row would have left the first. A client cannot tell a dead host from a quiet one without asking, and asking is the round trip.

**Cost.** A request that is written before the proxy's reply, on a session that has been quiet for 10 s to 2 minutes, takes one more round trip to the host: 7 link round trips, or 0.35 s at 50 ms a link.

**Test.** `QuietSession.TakesOneThatItKeptBackToItsHostsReplacement`, and `QuietSession.KeepsItBackLater`.
