# A client asked a full guard for ever more

**Found by** a model developer, on real processes.

**How it showed.** Behind a guard with `--bandwidth 150kB/s`, beside uploads and chats, 75 to 79 of 180 visits were served, where 0.4.0 served 121 and 167. The rest were `overloaded`.

**Cause.** Four visits a second just fitted that guard. With [the second seat](../directory/one-seat-leads-to-old-keys.md) a visit takes 28 cells and not 26, and [uploads get their eighth](../link/limited-relay-starves-transfers.md), so they no longer fit.
Past that point both releases waste most of the guard: 210 visits met 6,800 refusals, and shared it until most ran out of time. `LinePace` saw nothing, since a guard that refuses keeps its queue short.

**Fix.** No new visit begins while eight circuits that the guard itself has refused wait to ask again. Resumes do not wait.

| Served | 0.4.0 | Before | After |
|---|---|---|---|
| Simulated, 240 visits in 30 s | | 67 to 89 | 115 to 152 |
| Real, 180 in 45 s beside chats | 173, 180 | 84, 89 | 87, 127 |
| The same beside uploads | 121, 167 | 75 to 79 | 72 to 87 |
| 360 in 45 s beside uploads | 62, 70 | 47, 73 | 69, 88 |

**Tried.** Pauses of at most 0.5 or 1.5 s more after a refusal served 59 to 90 in the third case.

**Left.** That case is still well short of 0.4.0. Its attempts fell from about 800 to 300.

**Tests.** `LimitedGuard.AClientThatAsksTooMuchStillUsesMostOfItsRoom`, whose case served too few without the fix, and `LinePaceTest.NewVisitsWaitForCircuitsThatTheGuardHasRefusedAndSessionsDoNot`.

## Beside uploads

`LimitedGuard.VisitsBesideUploadsCanGetTooLittleOfItsRoom` simulates that case. With no uploads all 180 visits are served, and take 110 of the 135 cells a second that the guard sends.
On four seeds with uploads, bulk took 15 to 48 of those, and the guard refused 7 to 58 circuits a second, all for the queue on the client's own link.

| Change | Seeds | Served of 180, mean |
|---|---|---|
| 0.4.0 | 16 | 113 |
| None | 16 | 95 |
| New visits wait behind two refused circuits, and not eight | 16 | 100 |
| No resume begins under strain | 16 | 105 |
| The guard lets a link's queue grow four times as long before it refuses | 16 | 124 |
| None | 6 | 91 |
| Sessions allow 20 s more of silence, which ends their 80 needless resumes | 6 | 95 |
| No resume begins behind eight refused circuits | 6 | 89 |
| New visits do not wait for refused circuits | 6 | 91 |
| Bulk's eighth is worked out for each tick again | 6 | 61 |

So needless resumes are not the cause, and to undo either of those two fixes does not help. The loss is in circuits that are refused half built. We did not isolate what makes it greater than in 0.4.0; the second seat was not taken out.
Neither gain was kept. A thin line is strained for good, and its sessions would never resume. A longer queue at every limited relay bears on floods, and on when a host leaves its guard, and neither was tried.

**It has nearly gone,** by a change that we did not trace. At 35b04fb5 three sets of 16 seeds served 109, 114 and 115, and a later build 113, 116 and 107. The test's own seeds give 111, so it still expects to fall short of 112, though any change of timing may flip that. Its floor is now 100, from 70.

**It went with [the pacer](../../fork-pacer.md),** which serves 141. The test is now `LimitedGuard.VisitsBesideUploadsGetTheirShareOfItsRoom`, and asks for 112.
