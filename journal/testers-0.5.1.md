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

## A second round

Three more tried ce447a9e, and four the fixes that followed it.

| Part | Finds | Caused by a fix | Then |
|---|---|---|---|
| Streams and the directory, by a record of 13,035 requests | 4 | 0 | Two are mended in part, and two are open. No byte was wrong or doubled, and none of 9,827 fetches was old |
| `browse`, the drop and the mirror, in real browsers | 9 | 4 | Eight are mended, some only in part. Two had lost confirmed files |
| The operator's tools, and the units under systemd 252 | 5 | 2 | Three are mended. A server under its unit could open no tip or key, and under 0.5.0's it read the drop's key |
| The newsroom from its guides, with the package | 10 | 5 | Seven are mended. Four lost confirmed tips or keys, on FAT or FUSE, and one of those is open |
| Bounds, rings and `fixes2` | 6 | 6 | Five are mended, and one fix was taken out |
| Starved guards and overload | 5 | 4 | Those four are mended |
| Skipped counts, and the last mends | 2 | 1 | Both are open. None of 7,082 fetches among 188 faults was old. Most of the mends were only read |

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

In the second round, these were read as laxer. All stay.

| Test | How |
|---|---|
| The simulation's `replies`, and the rig's `answered_once` | They accept a guard's refusal within 9 s. The simulation asks only that relays have a limit and that not all are refused, and the rig has no floor. Under faults the rig passes a refused try that later leaves and is silent. So a flood's expected failure that now passes stays marked |
| `test_abandoned_uploads_do_not_fill_the_client…` | It wants room for over 24 uploads and a visit to another service, and not for all 40 |
| `test_a_fetch_gives_nothing_expired_after_a_blackout` | It requires `no_quorum`, but no longer judges the first answer |
| `SlowVanguardsCanPassForFullOnes…` | Its successor asks only that nobody is told `busy` |
| `Unacknowledged.*`, `Rules.AQuorumKeepsNoRing…`, `LateRelaysTest.AMarkCanSplit…` | The cases before `fixes2`, or with an older authority that is unheard, have no test now |
| `OwnLoad…SeldomMakeAClientDial` | An expected failure became 3 runs of 16 at most |
| `ANewNode.LeavesAGuard…`, `SlowGuard.AHostThatStays…` | Both are now plain, with 10 s for 6, and 16 seeds for 96 |
| `PointSetTest.ServicesWithStreams…`, two of `RefusalTest`, two of `IntroPointTest`, two of `DeskTest`, and `ForkQueueTest`'s order | They follow the new lanes, pacer and `busy`. One runs unpaced, so nothing there bounds a paced circuit's tries |
| `test_a_line_that_ends_in_a_no_break_space_works` | It must now connect, but within the usual wait, and not 15 s |

## After the work on the tail

Two more model testers read those changes, and tried them on real processes.

| Find | Then |
|---|---|
| Guessing at TLS records by their size failed whole answers in `browse`, and still doubled a form | Taken back |
| Made-up addresses repeated after a full disk; a drop doubled a file with no extended attributes | Fixed |
| Names stayed stale for two minutes after one failed fetch | Fixed for short outages |
| [Bursts on a host's line reached its third guard](bugs/guard/bursts-reach-the-third-guard.md) | Fixed. No new tester has tried that fix, or those above |

They found no lost tip in 608 under kills, and no doubled request in 1,453. Three leads come from reading alone: a vanguard may tell a host's release by its timing, a refusal may be lost as a host changes circuits, and going back to 0.5.0 after a full disk may repeat addresses.

| Test that was read as laxer | How |
|---|---|
| `test_upgrade.py` | It allows one more tag once `fixes2` has started |
| `AStoredListStaysUnchecked…` | No retry for 50 s, which was the bug, became under 50 a day |
| `test_browse_tls_forms.py` | With the fix that was taken back went three unit tests, and the cases for TLS 1.2 and for Firefox's HTTP/2 |

`NoVisitCrossesAMarkedPointInAnyRole` has its old timing again, and `IsLeftForTheThirdOnceATrialHasFoundTheOtherSilent` another fault. Neither has had a second reader.
