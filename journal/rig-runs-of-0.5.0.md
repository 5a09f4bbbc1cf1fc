# The long runs for 0.5.0

All had their limits unchanged, on seeds that nobody had tuned on. Each had some cores of an AMD EPYC virtual machine with 32, which compilers and other tests shared. So take no wait here for a measurement.

| Run | Commit; seed | Cores | Result |
|---|---|---|---|
| `promises` | 35b04fb5; 401 | 12 | `always_told` broke once in 48,351 cases |
| `promises` | 807072a3; 402 | 11 | It broke twice in 48,012. The other 19 rules held |
| `storm` | 35b04fb5; 401 | 4 | Passed |
| `storm` | 807072a3; 402 | 3 | Passed, with 32,221 cases of `fetchable` |
| `churn` | 807072a3; 402 | 3 | No rule broke. 90 of 30,125 visits were `overloaded`, and seven goals were missed |
| `soak` | f5e1bff0; 401 | 2 | Passed |
| ThreadSanitizer | 35b04fb5, and 807072a3 | | No report. The simulations were left out |
| The fuzzers, for ten minutes each | d542f4b8, and 807072a3 | | No failure |

**All three late resets** came after 63 or 64 s of silence, within 5 ms of the end of a freeze of their host. That is [the known issue](bugs/session/frozen-host-resets-late.md), and the rule still does not excuse it.

**`churn` was short of CPU.** It shared a core with the sanitized tests, its switch was 1.2 ms late, and its p50 was 1.17 s. [A run on eight cores](slow-relays-0.5.0.md), shortly before, served every visit.

**The fuzzers lacked most of this release's messages.** No target read a link's frames at all. `tests/fuzz/frames.cpp` now does, and found a planted fault within 5 s: a link that took short frames which it had not offered to.
Purges, key challenges, errands that lead, and the bodies of the four new extensions have seeds. A key's proof is fuzzed only as a message.

**`lines` with cubic locked,** on seed 12, [failed 24 visits once](release-figures.md). A second run of that seed passed, which says little, since a seed does not fix the guards.
