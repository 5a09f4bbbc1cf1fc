# Failures of the rig's long runs

**Found by** earlier runs of `storm` and `churn` (d2). We ran both again whole, and `promises` too: at 216a2dd, once each, with seed 1, on five cores of a shared machine.

| Earlier report | Now |
|---|---|
| Resets after a whole page | None in the storm's or `churn`'s 50,000 visits. The kernel's limit on orphans is still only an inference |
| One death slowed nine visits in ten for 2 s | Not seen. In the 2 s after each of six, 3 to 25% of visits took over 1.3 s, against 6% at any time |
| A split of over 25 s fails a storm | Not put to the test: both splits were shorter. It is still a [known issue](../guard/known-a24-split-takes-pins.md) |

**`storm` passed,** with 54 faults of all 24 kinds and 38,577 owed fetches. 4 of 18,091 visits failed. One fetch said `not_found` of a live service: it began as the network restarted,
and ended 0.5 s after the last period's descriptor had expired, and 1.3 s after the new one was first acknowledged. The checker excuses that. It probably kept an early, empty answer for the new period.

**`churn` broke no rule and missed three goals,** on cores that were about 55% busy, and 97% just after the loss. All 29,899 visits before the loss were served.

| Goal | Seen | Cause |
|---|---|---|
| 99.9% after the wide loss | 95.4% | All 93 failures were at one host, which had lost its six guards and so heard no roster. It then [waits for hours](../guard/away-three-days-no-way-in.md). Killing a running host's six guards showed the same for 100 s; with one left it was well in 5 s |
| `not_found` in 0.25 s | 0.30 s | It has taken [five round trips](../../diet.md#the-trade-offs) since 103173b, so no run can meet this |
| No slice stands out | One | A relay froze 2.6 s before a slice, which is excused for 2 s, and slowed a few visits for 6 s |

**`promises` failed, and its floods were starved,** with the cores 94 to 100% busy. It broke no rule on fetches, streams or logs. During the floods it broke `busy_not_silent`,
`reachable` (8 slow visits) and `recovers` (two relays gave no `status` for 3 to 4 s). Three `late_reset`s were [the frozen host's](../../outside-check.md#the-check-on-the-rig) again.

To tell whether that was only starvation, we ran `promises:short` with no solvers. Its first flood was then clean. **In the second, during the kill, 90 of about 10,000 introductions had no answer,**
87 of them ended early by [that build's tool](../relay/known-a15-a18-saturated-relays.md). It also broke `recovers` for 2 s, as the flooded host said that it was overloaded. The cores were still 87 to 96% busy, so this is open.

[A later run of `promises`](../../rig-runs-of-0.4.1.md#promises) had seven cores, and no introduction went unanswered.

**Fix.** None. No goal or rule was changed.
