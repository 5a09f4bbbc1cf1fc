# Open: a host that is frozen when a reset is due sends it late

**Found by** the rig's `promises`, at 18997bb3 on 20 CPUs. It broke `always_told` once in 48,471 cases: a backend was reset after 62.9 s of silence, where the rule allows 62.

**Cause.** The run's record has these, in seconds from its time 0.

| At | What happened |
|---|---|
| 451.3 | The stream reached its backend, through `host-3` |
| 454.1 | Its last bytes came. The record has no visitor for it, and a machine with clients booted 4 s later, so we infer that the visitor lost power |
| 507.0 | The rig froze `host-3` |
| 512.1 | The reset was due, after 58 s of silence |
| 517.0 | The rig let `host-3` go on, and the backend was reset within 0.1 s |

No other stream of that run was silent for over 58.2 s. [Two](../cli/stray-results.md) [earlier](../../outside-check.md#the-check-on-the-rig) traces of this failure found a frozen host too.

**Not fixed.** A stopped process can reset nothing, and its kernel goes on answering the backend's probes. A shorter limit would only move the seconds in which a freeze does this.
The promise excepts a frozen daemon, and the rule does not. We left the rule as it is, so a run of `promises` can fail by it.

**Test.** `Resume.AFrozenHostCanResetAStreamAfterOverAMinute` has the same times, and is expected to fail. It also requires the reset as soon as the host wakes.
