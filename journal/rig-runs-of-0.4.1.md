# The rig's long runs for 0.4.1

All had seed 1 and their limits unchanged, and were of 30b45787 unless a row says otherwise. Each had some CPUs of an AMD EPYC virtual machine with 32, whose load from other work had a median of 60 to 150.
That was not room to spare for the floods, or for the first two runs of `promises`. The switch was 1 to 15 ms late in all but the run with no flood, so take no wait here for a measurement.

| Run | CPUs | The rig's longest lag | Result |
|---|---|---|---|
| `storm` | 3, one shared with `churn` | 0.15 s | Passed |
| `churn` | 5 | 0.25 s | No rule broken, two goals missed |
| `promises` | 4 | 3.2 s | Five rules broken |
| `promises` | 7 | 1.1 s | One rule broken, once |
| `promises`, at 18997bb3, with a median load of 6 | 20 | 0.69 s | [Another rule](bugs/session/frozen-host-resets-late.md) broken, once |
| `flood`, with no case and so no flood | 4 | 0.003 s | Passed |
| `soak` | 2 | | [The rig stopped](bugs/network/soak-guests-share-a-name.md) after 8 minutes |
| `soak` | 2 | | We stopped it after 14, when it had shown [a leak](bugs/network/links-to-frozen-relays-never-close.md) |
| `soak`, with that leak mended | 2, shared with the run above for 6 minutes | 0.06 s | [Passed](results-0.4.1/soak.md#the-result). A host's rise of 0.26 MiB at fef29de0 did not recur, and is not traced |

## `churn`

It missed the goal for [`not_found`](bugs/network/churn-not-found-goal.md), as every run must. One slice stood out, [as before](bugs/network/known-d2.md): a relay froze at 567.4 s, and the slice from 570 s had a p99 of 2.8 s.

The simulation misses both too, on each of seeds 1 to 6. `not_found` has a median of 0.252 s there, and the slice after such a freeze a p99 of 2.0 to 3.5 s, against 1.1 and 1.3 s in calm ones.
Two tests in `test_past_capacity.py` show that, and are expected to fail. No cure was tried.

## `promises`

On 20 CPUs the floods broke no rule: `answered_once` had 19,935 cases, `busy_not_silent` 6,720 and `honest_in_a_flood` 252. `fetchable` held in 30,631, and `whole_or_error` in 46,082.
The run failed all the same, by [one late reset](bugs/session/frozen-host-resets-late.md) in the 48,471 cases of `always_told`. The rest of this section is of the two earlier runs.

| Rule | Cases on seven CPUs | Broken on seven | On four |
|---|---|---|---|
| `fetchable`, `never_not_found` | 30,856; 58,142 | 0 | 0 |
| `never_older`, `acknowledgements`, `genuine` | 36,271; 10,686; 26,458 | 0 | 0 |
| `whole_or_error`, `at_most_once`, `isolated` | 45,289; 22,507; 21,330 | 0 | 0 |
| `always_told`, `true_errors`, `without_authorities` | 47,666; 1,334; 1,757 | 0 | 0 |
| `no_addresses`, `never_forks`, `never_crashes` | 100; 260; 65 | 0 | 0 |
| `answered_once` | 19,920 | 0 | 14, for 5,682 silent introductions |
| `busy_not_silent` | 8,503 | 1 | 4 |
| `honest_in_a_flood` | 244 | 0 | 51 |
| `reachable` | 2,294 | 0 | 126 |
| `recovers` | 5,031 | 0 | 367 |

All were in the floods but two of `recovers`, which showed [a bug](bugs/directory/unhealthy-as-a-ring-expires.md). On seven CPUs the floods still kept them 90 to 100% busy, and the flood's tools took up to 3.7 of them.
The second flood, which left 90 introductions unanswered in [an earlier run](bugs/network/known-d2.md), left none. Six ended as `lost`, while a quarter of the relays were being killed.

The one violation was a `rendezvous_lost`, which was sent again. We did not trace that one, but traced the same outcome in `work-fifth` and `slow-guard`, with a tool that logged its circuits.
All 239 were rendezvous circuits that ended before they were built, and guards had refused 240 such circuits. The rule takes the relays to have room, and they had none.

## Floods

The benchmark asks for 32 CPUs and had seven, one of them the host's. Its switch then has one thread. A star marks a run of a slightly later build, with the tool that logged.

| Case | Honest visits served, % | With 0.4.0 | What failed |
|---|---|---|---|
| `rollover` | 100 | 100 | The p99: 4.2 s, and 4.7 with 0.4.0. The switch was 15 ms late |
| `rollover` on four CPUs | 99.5 | | Also `answered_once` and the goal for success |
| `fifth` | 100 | | The p95: 3.18 s |
| `work-fifth` | 90, 98\*, 95\* | 99.9, 91, 96 | `busy_not_silent` in two runs, and in one of 0.4.0's. One of ours also missed its balance and its later p95 |
| `slow-guard` | 71, 98\*, 98 | 90, 95, 75 | `busy_not_silent` in all, and `answered_once` in two runs of each release. Most runs were void, as the tools fell behind |
| `pulses` | 60 | 59 | Nearly everything: over 80% of the flood had no answer, with either release |

In `work-fifth` the host served 25 to 27% of the flood, and with 0.4.0 28 to 40%. In one of our runs the resumed streams had a p95 of 12 s, against about 1 s in the other five. Neither is traced.

`slow-guard` is not only short of CPU. In a simulation with 40 relays at 32 Mbit/s and its flood, all 1,007 honest visits were served, but 14,400 introductions were told unheard 8,938 times, and six ended so.
That is the known issue of [floods that fill the relays](bugs/relay/known-a15-a18-saturated-relays.md). The case passed before 0.2.0, behind a delay proxy.

We did not run `fivefold`, `work`, `long` or the crowds.
