# Surges were worse than in 0.4.0, and slight overloads swung

**Found by** a model developer, in the simulation, and for frozen seats by a model tester, on real processes.

**How it showed.** With the other fixes of 0.4.1, medium `surge5-packets` served 63 a second and failed 17 owed fetches over nine seeds, against 71 and 3 in 0.4.0. [Medium](steady-load-refused.md#results) is a third of the scenario.
With six of seven seats frozen, 43 of 320 visits failed, against 10.

**Cause.** The second seat adds 16 packets to a visit's 330. That only tipped more runs into a state that 0.4.0 had too. We logged every guard's polls, and every courier's steps.

| What the logs showed | Fix | Test |
|---|---|---|
| In a bad run, answers were 800 ms late while the median middle told of a queue of 30 ms. A few full lines held up nearly every circuit, and a middle measured only its own. Half the guards did not ration for 10 s or more | A middle's pressure includes what four of its last six pongs queued for | `Lag.MostLinksCanShowAQueueThatIsNotThisNodesOwn` |
| Any overload cut the share to about a tenth. The queues emptied, rationing ended, and hedges and waiting visits came back together, every 22 s | The first share follows the queue. The gain is half, and the target 80 ms. A lottery that nearly all win keeps hedges off for 15 s more | `AdmissionControlTest.ASlightOverloadTurnsFewAway` and the next |
| Losers' questions to their guards were a tenth of all packets | A hopeless draw asks none | None of its own; it was worth about 5 visits a second |
| A client with no stem took its seats for slow before a question had left. It asked all seats, the last period and the spares: 17 handshakes for a lookup after a restart, against 5 | The clock starts when the first question leaves | `HeldLookup.DoesNotGrowWhileItWaitsForAStem` |
| The second seat's answer spared the reserves, and a widened lookup asked them all again, just before the first seat's came | They wait half the usual time | `HeldLookup.AsksNoSparedSeatAgain…` |
| A fetch behind a strained guard tried one stem in 10 s | One in 2 s, while none is built | `StalledStems.AFetchTriesAnotherPath…` |
| Each question that ran out of time condemned the stem that the one before had just taken | Only a stem that is 5 s old | `StalledStems.QuestionsThatRunOutOfTime…` |
| While the first lookup waited for a second seat, a visit could not look for the host's new points, and timed out | Once every point has failed, it looks again. No byte leaves before two directories have answered, as before | `VisitTest.TheWaitForASecondSeatDoesNotHideNewerPoints` |
| Hosts with room say `busy` in a full network | A visitor whose guard rations reports `overloaded`. The check `errors` now judges `busy` by the host's processor and line, at any rate | `Verdict.Table` |

What shows past the guard waits for the voted start of 0.4.1's fixes.

**Cost.** A fifth of the relays that delay their pongs can make an honest middle seem full once in 60 times, where it was once in 600. A price lasts 15 s longer.
