# Clients' hedges tipped a network with room into an overload

**Found by** a model developer, in the simulation. Part of it came from [our last fix](../guard/surge-passes-guards.md), and part from the second seat.

**How it showed.** `cut-packets` served 98.2 and 99.1% where 0.4.0 served 99.2 and 99.95. `steady192-warm-relay-cpu` served 96.5%, with no fault.
Live services were `not_found` in `cut-relay-cpu`. In `restart-packets` they were `offline`, and owed fetches failed.

**Cause.** We counted relays' handshakes by role, and every hedge, question and refusal by its reason. One machine that fills makes a tenth of all visits hedge, and their hedges fill the next.
In 10 s, handshakes with seats and with vanguards both doubled. The budget for hedges is each client's own, and one that visits every two minutes never spends it.
Guards act only once most middles are full. They then refused nine tenths of the draws, and went on after the queues had gone.
0.3.0 stood further from that edge: by our count, a visit and half a dead lookup asked 2.5 seats there, and ask 4.5 now.

| What the counts showed | Fix | Test |
|---|---|---|
| Clients hedged at a queue far shorter than guards let stand. **This mattered most** | From 48 relays up, patience allows 80 ms for each link round trip | `Pace.OneOfACrowd…` |
| A visit that met its host before the second seat had answered began a quorum's lookup. That was a tenth of the load | It asks a third seat soon, and the new lookup asks two | `HeldLookup.InACrowd…`, `KeyWatchTest.AMeetingThatOutran…` |
| A slow lookup asked all nine seats | In a crowd it first asks as many as it lacks | The first of those |
| Each hedge took a new trunk, and probed a vanguard that had just answered | In a crowd the first keeps its trunk, and none probes such a vanguard | `OneOfACrowd.AVisitsFirstHedge…`; none for the probe |
| The few guards that rationed in a cut refused half of their users. We infer that their own lines made their polls late | A calm middle's lateness does not count | `AdmissionControlTest.ItsOwnLine…` |
| A quarter of hosts' requests to seats were hedges, most for the next period | What nobody waits for is hedged five times later | `SilentRelays.ACourierThatNobodyWaitsFor…` |
| A seat that returned was sent 1,400 descriptors in 10 s, and most of them twice | Those are spread | `ReturningSeat.IsNotSent…` |
| The wait for a stem used up a seat's lease, so seats had to confirm | It counts from when the request left | `SlowStems.CostAPublication…` |
| A host hedged forks that only waited for its own solver | A long wait for a pass is a strain | `PassesTest.ALongWaitForAPass…` |
| Behind a refusing guard a new service got one stem in 2 s, and queued behind the next period's descriptors | Its points and its descriptor are not held back, and it goes first | `PointSetTest.ANewServiceGets…`, `PublisherPool.AServiceThatNobodyCanFind…` |
| A restarted client rests for up to two minutes before it dials. A visit ended that, and a fetch did not | Both do | `Fetch.EndsTheRest…` |
| 10 s with no refusal ended a lease, while hosts still worked through their backlog | A renewal lasts a whole spread | `IntroPointTest.HostsThatMayHaveBeenRefused…` |

Each named test failed with its fix taken out. The rows were not measured one by one. Without the first, the first 130 s of `cut-packets` on seed 4102 served 98.7%, and with it 99.9%. 0.4.0 served 98.9%.
Tuning used seeds 4101 and 4102.
A build that also had the first three changes below ran seed 5101. It served every visit in `cut-packets` and `steady192-warm-relay-cpu`, and 99.3% after the fault in `cut-relay-cpu`. No live service was `offline` or `not_found` in seven scenarios.
But its surge was worse, so those three were taken out. The first 40 s of `surge5-packets` on seed 4101 now serve 173 a second, against 158 before and 164 in 0.4.0.

**Cost.** In a large network, a step that crosses a dead relay is hedged 0.3 to 0.7 s later.

## Tried, and not kept

One or two runs each. Medium `surge5-packets`, cut to 110 s, serves 31 to 34% of all its visits without these.

| Change | Result |
|---|---|
| Two prompt pongs end a middle's word of a queue, which can outlast it by 10 s | The medium surge was level. The full one failed 6 owed fetches in 40 s, against 2 |
| A visit that has had its turn goes on for 15 s, and not 8. A third of a cut's failures were such | The medium surge was level. In the full one, 3,600 visits from its first seconds kept the lines full for twice as long, and failed anyway |
| A loser draws once more at 7 s | No gain |
| A gentler cut for queues under 500 ms | The surge served 30%, and failed an owed fetch |
| No answer's lateness counts | The surge served 27%, and the cut had 52 false `busy` |
| A guard refuses no fork of a busy link for its lag | The cut served 99.99%. The surge served 28%, and failed 3 or 4 owed fetches |
| A rationed lookup forks nothing ahead | No change |
| No hedge once the host has accepted | Almost none came that late |
| Seats are added two at a time, in any network | Four silent seats made a lookup four times as long |
| A point sends its host's circuit before all else | A copy of `hot-points` with 60 relays of 2.3 Mbit/s served all of 400 visits a second with it and without, so it showed nothing. Any stranger could claim that place |

## False `timeout` after a restart of every node

We traced the visits that failed in `restart-packets`. Most of the late timeouts had reached points that had just started, and did not know the host yet. Such a point says *unheard* and closes the circuit, so one visit asked up to 29 times.
[A patch](../../new-point-keeps-visitors.patch) to 30b45787 keeps that circuit, and tells the visitor when the host is back.

| Without it, and with it | Served, % | False `timeout` | Every `timeout` | Owed fetches failed |
|---|---|---|---|---|
| Seed 4101, for 130 s | 37.5, 38.3 | 30, 10 | 151, 202 | 6, 5 |
| Seed 4102, for 150 s | 40.9, 39.6 | 36, 19 | 117, 168 | 2, 2 |
| `restart-all-small` with 2,000 services and fetches | 38.6, 32.5 | 1, 0 | 13, 3 | 0, 0 |

It was not kept. The check counts fewer, but in the large runs more visits time out, and no more are served. We infer that they only give up sooner, when the check still excuses it.

`test_a_full_network_blames_no_host_or_directory` and `test_a_restart_of_every_node_fails_no_owed_fetch` are expected to fail.
So is `test_silent_relays_fail_no_owed_fetch_in_a_full_network`: fresh seeds of `silent30-packets` each failed one to three owed fetches. Those were [traced later, and two cures tried](owed-fetches-in-a-full-network.md).

## Left

- **`cut-relay-cpu` is past its capacity while all services publish.** We count about 3,400 handshakes a second for its visits, descriptors and audits, where its relays do 3,300 at best. The fullest seats refuse a fifth of all last hops.
- **A host whose guard's machine is full can still be `busy`.** That guard refuses its forks, and no other guard rations. To spare it harmed surges, as above.
- **Fetches can fail while restarted relays dial each other.** At 700 packets a second those dials fill every line for about 20 s, of a fetch's 25. Guards themselves did not answer, so to refuse a late vanguard sooner would not help.
- **After a restart of every node, 45 s is too short.** Hosts' work alone [takes 46 s](../../restarts.md#the-roofline). Visits to services that are not back can end as `timeout`.
- **Errors after 8 s in an overload** are those of visits that a point holds. [To end those too](../../verdicts.md#an-error-within-8-s) fails visits that would be served.
- **Floods that fill guards and vanguards** are unchanged. Only their own load could set a price, and a visitor could then [find a host's guard](../../passes.md#what-a-review-found) by it.
- **A flooder who solves more than visitors can** wins at a point and at a guard. Visitors have no identity, so work is all that tells them apart.
