# Surges were worse than in 0.4.0, and slight overloads swung

**Found by** a model developer, in the simulation, and for frozen seats by a model tester, on real processes.

**How it showed.** With the other fixes of 0.4.1, medium `surge5-packets` served 63 a second and failed 17 owed fetches over nine seeds, against 71 and 3 in 0.4.0. [Medium](../directory/steady-load-refused.md#results) is a third of the scenario.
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
Guards also rationed sooner in a cut, which served fewer than 0.4.0 did: `cut-packets` has 98.2 and 99.1% on seeds 4102 and 4103, against 99.2 and 99.95. [The next entry](../network/hedges-tip-a-full-network.md) mends that, and some of what is left below.

## Results

Tuning used seeds 901 to 904. [Overload](../../results-0.4.1/overload.md#surges) has the full scenarios on fresh seeds.

| | 0.4.0 | Before this fix | With it |
|---|---|---|---|
| Medium `surge5-packets`, seeds 901 to 909: served a second; owed fetches failed | 71; 3 | 63; 17 | 77; 0, in runs that end with the surge |
| Six of seven seats frozen, on real processes: failed of 320 | 10 | 43 | 0 |
| `steady192-warm-relay-cpu`, seed 4101 | | 95.8% | 98.8% |
| `collapse-small`, seed 1 | | 79% | 86% |

On real processes, one run, with 24 relays on one core: 300 visits a second for 40 s filled that core, and all 11,957 were served.
At half that rate, four hosts then started 600 services. 346 of 3,001 visits were `overloaded` in the next 20 s, none later, and no other error came. Those visits were to the older services.

## Tried, and not kept

One or two runs each.

| Change | Result |
|---|---|
| [Excuse a delay](../../excused-delay.patch) that outlasts 20 s at the least share | Real relays that shared a core with 450 busy loops still refused four fifths of 3 visits a second after 150 s. Two simulated surges of 50 times the usual load or more failed 8 owed fetches each, and none without it. Relays bound their queues, so a full network's delay does not follow its load either |
| A host spends scarce stems on points and publishing as freely as on joins | `restart-packets`, first 220 s: 58.6% served against 60.2, and 81 false `offline` against 69 |
| A lease is renewed while its point is full, and not only while it refuses | 69 false `offline` remain there. It would delay true ones |
| A client under lag keeps one stem, and not three | Within noise |
| Both seats' questions leave together | No fewer packets |

## Left

- `cut-relay-cpu` is past its relays' capacity even before the cut: most of their cores are over 95% busy while guards refuse. Hosts' requests to directories double there.
- `steady192-warm-relay-cpu` can still tip over by chance. Clients' errands double in the 10 s before guards ration.
- A host with room still says `busy`, and a few visitors in a run pass that on.
- A guard whose own machine is full refuses most of its users' forks, and can fail a fetch. Its load may neither move them nor set its terms.
- Floods that fill guards and vanguards are unchanged: 81 to 95% of honest visits served, against 77 to 100%, in the two tests' scenarios on two seeds.
