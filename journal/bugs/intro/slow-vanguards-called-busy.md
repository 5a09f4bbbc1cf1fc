# A host with slow vanguards said `busy`

**Found by** [the whole target](../../whole-target-0.5.0.md). As 2% of the relays began to stop for 3.88 s of every 4, one well host's visitors were told `busy` 303 times and `timeout` 44 times in 50 s.

**In the simulation** a host has 15 visits a second and 100 to 890 services (a few runs had more visits or fewer services), on links of about 50 ms. Its vanguards stall in the same way for 30 or 40 s. In most runs the authority is frozen, so that no mark settles.

| Its four vanguards | Runs | `busy` during the stalls |
|---|---|---|
| One or two stall | 8 | None |
| Three stall | Over 20 | None, though hundreds of joins can be late |
| All stall | 6 | None. Nearly all get `timeout` |
| **Two stall, and two have 300 ms of delay** | 12 seeds | **5 to 102 of 600 visits in 11 of them,** and up to 289 `timeout` |
| Three stall, and the limit on joins is first set to 8 or 16 by hand | 3 | 0, 5 and 40 |

So throttled vanguards alone, our first guess, were not enough. Slow ones beside them are plausible in that run, where 9% of the machines were full. But it recorded no vanguards, and the simulation never reached its 303, so this may not be all that befell that host.

**Cause.** We logged the host's refusals and cuts in the 12 runs. The `busy` starts at the host:

1. Joins wait behind the vanguards and keep their slots, so the host looks loaded at its usual rate of visits.
2. No vanguard is prompt, so the quickest second hop of a round is slow too. `Capacity` takes that for a queue of the host's own making, cuts its limit from 128 to between 43 and 53, at times again, and calls itself saturated. That happened in 10 runs.
3. `Admission` sheds hellos that have waited 1.5 s for a slot, as busy: up to 180 in a run. The host's line was never backed up. `Desk` then reports itself full, and the points turn visitors away too.
4. While the host is saturated, `Introduction::crowded` holds at every point, so `Reception` refuses each late join as busy: up to 253 in a run. One run had no cut and no shedding, and its 5 probably came from [hellos that passed for a crowd](bunched-hellos-called-busy.md).

Both colours share the vanguards, so both can suffer.

**A wrong guess.** We had written that arrivals did not rise, and that the cure was to say late unless they had. They do rise: a visitor whose join is late sends more hellos. With no cut at all, 7.5 visits a second in a colour made peaks of 25 to 50 hellos a second, and `Capacity` took that for a crowd.

**Fix.** The host now asks whether the delay can be its own doing, in both places where lateness became `busy`.

- Slow second hops cut the limit only above 100 hellos a second, which one pinnable relay of the least weight carries, or while the host is saturated anyway.
- Hellos that are bunched at one point count as a crowd only if the host's first hops are not prompt. Its CPU, its line and its guard all lie on those.

Of 600 visits on each seed, with 100 services:

| | Seed 1 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | Served, of 4,800 |
|---|---|---|---|---|---|---|---|---|---|
| `busy` before | 102 | 9 | 36 | 13 | 5 | 31 | 55 | 93 | 3,520 |
| With no cut for second hops | 6 | 0 | 4 | 0 | 5 | 6 | 3 | 2 | 3,864 |
| And a crowd only if some first hop was late | 3 | 0 | 0 | 0 | 5 | 1 | 3 | 1 | 3,851 |
| **And only if a third of them were** | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 3,913 |

The third row failed because an echo behind a burst is often late by itself. Seeds 10 to 13, which we had not looked at, gave no `busy` either. Up to 246 visits of a run still get `timeout`, which is true.

**What is left.**

- With the same visits on four services, `busy` went from 2, 152, 263 and 41 to 0, 124, 2 and 0. A point that holds its whole credit of 32 hellos says `busy` by itself, and cannot tell a stalled circuit from a flood on a thin line.
- Above 100 hellos a second in a colour, slow vanguards still pass for full ones until a cut has failed to help. The vanguards' own weights would raise that floor, but a weight that is too high would then let a flood bury them.
- The price: a flood of under 100 hellos a second, at a host whose vanguards together carry less than that, now gets `timeout` where it got `busy`. That takes four vanguards far below their weights. We did not run it.

**Floods.** On real processes and eight cores, one run each, honest visits before and after: `flood:fifth` served all, with a p95 of 2.05 and 2.08 s. `flood:slow-guard`, which misses its goals there in both, served 93% and 98%.
In the simulation, `hot-guard-line` on one seed and `flood-8-links` on two served the same. `surge-small` served 0.5% fewer over eight seeds: more on four, and 5% fewer on the worst.

**Tests.** `SlowVanguards.MakeNoHostThatHasRoomSayBusy` and `CapacityTest.ALoadThatAnyVanguardCarriesIsNotWhyTheyAreSlow`.

**Since then** the first two things left have been [fixed](../../who-says-busy.md): a point no longer says `busy` for a spent credit, and slow vanguards may cut the limit but name no cause.
The tests are `AdmissionTest.NobodySaysBusyForAPopularServiceWhoseCircuitStalls` and `AdmissionTest.SlowPinsMakeNoHostSayBusyAtItsUsualLoad`.
