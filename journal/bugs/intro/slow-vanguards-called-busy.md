# Open: a host with slow vanguards says `busy`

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

**No cure was tried.** The cut is right when a crowd fills the vanguards, but here arrivals did not rise. `Capacity` knows that, and cuts all the same once the delay passes `kDelayWithNoCrowd`. A cure might keep the cut, but answer `kLate` and not `kBusy` unless the load has risen. It must still say `busy` for a host whose own downloads fill its line, and be tried against the floods.

**Test.** `SlowVanguards.CanMakeAHostThatHasRoomSayBusy` is expected to fail.
