# A client asked a full guard for ever more

**Found by** a model developer, on real processes.

**How it showed.** Behind a guard with `--bandwidth 150kB/s`, beside uploads and chats, 75 to 79 of 180 visits were served, where 0.4.0 served 121 and 167. The rest were `overloaded`.

**Cause.** Four visits a second just fitted that guard. With [the second seat](one-seat-leads-to-old-keys.md) a visit takes 28 cells and not 26, and [uploads get their eighth](limited-relay-starves-transfers.md), so they no longer fit.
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
