# A slow guard was marked down every 9 s

**Found by** `SlowGuard.AHostThatStaysWithItServesOrIsBusy`, whose second seed began to fail after unrelated changes.

**How it showed.** A host that could dial no other guard served none of 178 visits behind one that sent 60 kB/s. On 23 other seeds it served 16 to 43, and told nearly all the rest `busy`.

**Cause.** On that seed a ring is announced 0.1 s after the line slows. The guard sends 232 roster cells in those 10 s, where it otherwise sends 100, and is offered 160 kB/s. The authority marks it down at 6 s and up at 7.6 s, and again at 15 and 33 s.
It carries hardly a cell of the host's from then on, and twice or more the usual stems for clients. We infer that they leave at each mark, and fill the line again as they return.

It is an old fault. At c082362 it also shows on one seed in 24, which is 22 there, and any change draws the seeds anew.

**Tried.** A longer wait for a slow host, and a price at a guard that is itself full. Each changes which errors come, and no visit is served.

**Still open.** `SlowGuard.VisitsCanTimeOutIfAGuardIsTooSlowToKeepItsLinks` tries that seed, then others at 20 kB/s, and is expected to fail.

**The first seed.** In 0.4.1 it began to fail too, after changes to the directory. Of seeds 1 to 48, 12 fail in 0.4.0, with 195 errors other than `busy`. Now 7 do, with 32.
So the fault is no commoner, but that test is now an expected failure, with the same seed and limits. A model checker rejected a test of the rate in its place, as looser.

## Most seeds fail for another reason

We traced each visit that failed on seeds 1, 4 and 5. The host was registered and answering throughout. A point sends a late host two hellos at a time, and gives the rest up after 2.5 s.
It calls those busy only if the host says full or its credit is spent. But the queue is on the way to the host, which sees none. So a visitor hears *unheard* and then *back* about a dozen times, and ends at 30 s with `timeout` or `rendezvous_failed`.

| Cure | Seeds | Runs with other errors than `busy` | Those errors | Served |
|---|---|---|---|---|
| None | 1 to 24 | 7 | 32 | 1,393 |
| A point says busy if three wait for a slow host that accepts others | 1 to 24 | 0 | 0 | 908 |
| None | 1 to 200 | 45 | 303 | 11,475 |
| A visit that has heard that pair four times, and the host within 6 s, ends as `busy`, at the same moment as before | 1 to 200 | 17 | | |
| The same, for every connection that waits on the visit | 1 to 200 | 6 | 60 | 11,491 |

The first serves a third fewer, and is close to a rule that [made `busy` false](../../verdicts.md#false-busy). The last is [a patch](../../slow-host-is-busy.patch) to 7dbb5e4e. It was ready too late for a tester to try it, and so is not in 0.4.1.
It was tuned on those same seeds, and has not run on real processes or in the large scenarios. Of its six bad runs, two serve under 10 visits and look like the fault above.

`SlowGuard.AHostThatStaysWithItServesOrIsBusy` now demands the promise of seeds 1 to 96, and stops at the first that breaks it.

## Tried again for 0.5.0

[A patch](crowded-out-is-busy.patch) to 807072a3 uses that rule only for the name of the error. No visit ends sooner or later for it, so nobody could tell a release by it.

| 60 kB/s | Seeds | Runs with other errors than `busy` | `timeout`; `rendezvous_failed` | Served |
|---|---|---|---|---|
| Without it | 1 to 48 | 10 | 13; 41 | 3,049 |
| With it | 1 to 48 | 1 | 1; 0 | 3,047 |
| With it | 49 to 144 | 2 | 1; 0 | 5,981 |

**It is not in the release.** With it, `SlowVanguards.MakeNoHostThatHasRoomSayBusy` had one false `busy`, and the next build without it had none. We did not trace that visit.
But the rule cannot tell a full guard from vanguards that keep stalling, since a visitor hears the same of both.

A host that refuses a failed join as busy while its guard is strained changed none of the first 48 runs.

## Fixed at 60 kB/s

Since [one class says `busy`](../../who-says-busy.md), all 96 seeds serve or say `busy`. We infer that it is because the host now counts the queue at its points, which it did not see. `SlowGuard.AHostThatStaysWithItServesOrIsBusy` demands that of 16 seeds. At 20 kB/s visits still time out.
