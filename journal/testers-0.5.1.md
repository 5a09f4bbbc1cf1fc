# What model testers found, and how they read the changed tests

All ran the unchanged programs as separate processes, on one shared machine that was often short of CPU. None had written the code. Each find has its file in [bugs/](bugs/).

## 0.5.0

| Part | Finds | What held |
|---|---|---|
| Streams and the directory, by a record of requests | 2 | 15,891 requests under faults, none doubled, changed or falsely ended. None of 10,059 fetches was old. Relays' eviction and floods were not reached |
| Clients and connectors | 9, of which 7 in health checks | 26,066 requests by six ways in, and 187,000 connections under `run` |
| The operator's tools | 5 | Over 28 power cuts on an image, 8 forks, and about 900 steps of reloads, restores and going back |

## The fixes

| Part | Caused by a fix | Then | Older |
|---|---|---|---|
| Sessions and health | Moving abandoned uploads into memory cut live ones, and whole messages | Taken out | Small requests fill a client too. Posts hide a deadlock |
| | A visitor could fail the health check | Mended | |
| Doors and the drop | A tip that was sent again lacked parts that had been deleted. A silent page lost its files | Mended | |
| Revocations and restarts | Keeping rings longer could stop a roster with an authority of 0.5.0 | Mended | A woken host passes a revoked client's request |
| Tolls, stores and pacing | Many services overfilled a cap. A toll that had fallen was still paid | Mended | Visitors' short messages pass a cap |
| Overload and guards | A new client's own thin line made it dial more guards | Taken out | |
| | A queue on a guard's line decided its late mark | Mended | |

So ten faults came from the fixes, in about half an hour of each tester's time. The mends were checked by the finders' scripts and by new tests, and by no further tester.

## Existing tests that changed

Any that is not here was read as at least as strict.

| Test | The second reader said | Then |
|---|---|---|
| `QuietSession.SendsARequestWithItsOpen…` | Weaker: 5 s of quiet, and not 15 | Stays. Writing ahead on a long-quiet session was taken back |
| `hostile_test.cpp`'s victim | Slightly laxer: its owner resets a stream that was never attached | Stays. A session now waits to deliver |
| `legacy_test.cpp`'s four digests | Right only if 0.4.1 gives them | Another reader linked the test with 0.4.1, which does |
| `Paying.OneSeatsLargeToll…`, `Paying.ItWorksOnTheLeast…` | The bound of 20 s was gone, and a brief wrong toll would pass | Both checks are back |
| `test_a_full_directory_refuses…` | Stricter on tolls, but no longer restarts with a smaller store | Stays. It is again the test that pays real tolls |
| `test_browse_warns_and_leaves_no_profile` | No longer required status 1 | It does again |
| `Rules.RingsComeHalfAPeriodAhead…` | Not read. It now has both times at which a ring is dropped | |
| The rig's `answered_once`, with the flood tool's new outcome | Not as strict | [Taken out](lasting-overload.md#a-second-reading-and-what-was-taken-out) |
| `LateMarks.NoVisitCrossesAMarkedPointInAnyRole` | Weaker by 7 s. Its old timing, now an expected failure, lacked the check of the host's paths | That check is back. [The rest is open](bugs/authority/stalling-relay-never-marked.md) |
| `LimitedGuard.VisitsBesideUploads…` | Acceptable. It skips on seeds that hide its bug, and keeps its floor | |
| `test_a_service_has_its_part_of_the_cap…` | Not read. It went with a sentence of the guide that no release has had | |
