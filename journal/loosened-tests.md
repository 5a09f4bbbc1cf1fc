# Tests that were changed, and whether each is as strict

These are the verdicts of a model checker who wrote none of them. They come from reading the changes, except where a run is named.

## Changed for 0.4.1, after 1659f8fb

| Test | Verdict |
|---|---|
| `test_every_node_is_upgraded_under_load…`, which now replaces its hosts | The old test was wrong: it [asked for more than is promised](bugs/project/upgrade-test-outlasts-the-wait-for-a-host.md). It still allows no failed visit, and now also demands that one release hands over to another. **Looser** in reach: no other test served a visit across a lone host's stop and start. `LoneHost.AVisitThatBeginsBetweenItsStopAndAPromptStartIsServed` now does, in the simulation, though within one release |
| The harness [resumes only a daemon that it has paused](bugs/cli/sigcont-hangs-the-leak-check.md) | As strict. No assertion changed, and every daemon that a test pauses is still resumed |
| `test_a_crowd_does_not_overflow_a_published_server…`, an expected failure | The old test was wrong: its counter [could never be 0](bugs/sandbox/publish-backlog-0-defer-slow.md). Today's counts only overflows, and allows none |
| Two tests of `resolv.conf`; all others | As strict |

## Changed for 0.4.1, from 30b45787 to 1659f8fb

None is looser.

| Test | Verdict |
|---|---|
| `test_delivery.py`, split by job in dd3d7726 | Nothing is lost. Its 74 tests, its helpers and its constants have the same syntax trees in the new files |
| `SlowGuard.AHostThatStaysWithItServesOrIsBusy`, an expected failure | Stricter: it begins with its old seed, and a fix must now clear 96 |
| `PublicRules.AGuardWithTwoAddressesKeepsItsRole…` | As strict. It now runs before `fixes1` starts, where no other rule keeps the role |
| `test_a_frozen_backend_yields…`; `test_a_process_that_takes_no_news…` | Stricter: more cases, with the old assertions |
| `test_a_full_service_is_busy_until_it_freezes` | Stricter: 2 s for 6.5 |
| Expected failures that became plain tests; all others | As strict, or stricter |

## Changed for 0.4.1, after accc7f5a

| Test or promise | Verdict |
|---|---|
| The promises on a second host and on SIGHUP | **Looser** in words. The first now excepts `--shared` and a first host that is unwell, which the round's list of promises does not. The second excepts streams whose service, access or keys a reload takes away, which that list's "other streams" allows. Other pages already said both |
| `Simulation.AnArcCanStayStoppedAfterAStorm`, an expected failure, removed | **Looser:** its four seeds were dropped, and not kept as a plain test. [Both causes](bugs/dirstore/arc-stays-stopped-after-storm.md) have smaller tests. The fix shifts every schedule, so the seeds no longer give the same storms |
| `Outages.TwoAreKeptBesideOneThatCannotStore…`; the case "cannot write" of `test_an_arc_that_loses_three_seats_at_once…` | Stricter for full disks, which are [now replaced](bugs/authority/known-a14.md). **Looser** for read-only ones, which still stop acknowledgements and had lost their expected failure, which is now restored. The first test and `FullDisks.ThreeThatAreReadOnlyKeepTheirSeats…` **assert as right** that nobody is replaced |
| `Lookup.AFetchCanKeepGivingARevision…`, an expected failure, removed | Stricter for its story: `Unacknowledged.ARestartedHostPasses…` demands the acknowledged revision. **Looser** as a record: the [cases that are left](bugs/directory/known-a34.md#fetches) had no expected failure or known issue. Both are now back |
| `HttpEnding.AnAnsweredUploadHasNoTimeLimit…` | Its count of files was wrong, and [filled the client](bugs/client/unclosed-answers-fill-client.md). The rule is **looser,** by design: past 4,096 such uploads, a new test demands a reset within 70 s, though the sender has had its 202 |
| `test_no_visit_fails_when_a_replacement_fails` | Same assertions, but **looser** in reach. It waits for a line in the log, and not for the replacement to join, since one whose backend is down no longer does. So it no longer kills one that has joined while a crowd visits |
| `Exchange.APausedReaderMakesRoomWhenTheServerIsFull`, removed; `test_a_vote_that_could_not_be_written_back…` | The old tests were wrong: they demanded [the reset of a paused reader](bugs/drop/full-share-cuts-paused-reader.md), and that a restart [casts the failed vote](bugs/linux/failed-vote-in-force.md). Today's demand the opposite. The second no longer tries `--withdraw` |
| `test_nodes_whose_boot_clock_jumped_a_day…`; `SteppedClocks` | The old test was wrong: it demanded a [needless new incarnation](bugs/directory/clock-step-counted-twice.md). The harness is stricter, since it no longer pauses the authorities |
| `Rules.ARingCanBeFoundedOnRelaysThatCrashed…`, now plain, with 45 relays for 24 | The old set-up was wrong: it left [one live directory](bugs/authority/ring-of-the-dead.md), so no fix could pass. The assertion is stricter: no dead founder, where two on an arc were allowed |
| The directory's check of schedules | Stricter. A visit is excused only if two false seats answered it. The floor on `owed_with_seats_dead` is 1/8 for 1/16, though the smallest runs grew from 30 schedules to 45 with it. They keep their old seeds |
| Two tests of a relay's open files; `test_relays_that_were_off_for_long…`; `ResumeRush.*` | As strict. The first two assert where they used to skip. The third removes the file `move`, so that only the card can help. A rush now refuses at most 16 visitors for each session, and the thin host must still resume all 60 |
| `ErrandsTest.ReservesAreSparedAfterALongReply` | It failed once under load, since it demanded that both reserves are asked or neither. They now leave one by one, so it counts a request for each reply |
| `SlowGuard.AHostThatStaysWithItServesOrIsBusy` | **Looser:** it is [now an expected failure](bugs/guard/flapping-slow-guard.md) |
| Other expected failures that became plain tests; renamed and moved tests; all others | As strict, or stricter |

## Changed for 0.4.1, after 446d4d96

| Test or promise | Verdict |
|---|---|
| An error within 8 s for a silent host: the promise, three tests of `VisitTest` and a row of `Verdict.Table` | **Looser:** 15 s while the host's circuits stand. It is [the price of serving a host that pauses](bugs/client/short-absence-fails-visits.md). The 8 s is now a known issue, with its own test |
| The promise on revocations, which excepts a host that was given up | As strict. 0.4.0 also excepted every host that had not confirmed, and needed no flag for it. |
| The promises on `refused` and on a client's state | Narrower in words. They now say what the product already did. Stored names are a known issue |
| The promises on a second host, on `reachable` and on draining; the simulation's check `errors` | Stricter |
| `test_a_fetch_outlasts_the_redials…`, an expected failure, from 1,000 packets a second to 700 | The old case had lost its test. **Restored** as a plain one: 24 seeds of 24 pass |
| `test_an_ended_published_server_waits_for_a_steady_reader`; `test_a_published_server_may_answer_and_end` | Stricter on the bytes, which are all compared. `run` now exits 121 and does not wait. One who reads nothing is reset only if the client is gone, [by design](bugs/sandbox/publish-cuts-steady-reader.md) |
| `test_a_client_that_starts_does_not_go_to_an_address_withdrawn…` | The name is on a new, passing case. The old case is still an expected failure, as `test_a_client_that_cannot_fetch_a_list…` |
| `StolenKeysInShortPeriods.AVisitorCanRefuseKeys…`, removed | With cause: 0.4.0 [cannot read](bugs/keys/upgraded-standby-refused.md) the ledger of a generation that has proofs |
| `test_restart_returns_only_when_the_new_process_answers`, removed | Its successor asks the same of real processes |
| The model of clients takes out the checksum when it edits | The old test was wrong: 0.4.0's guide already said to |
| The directory's worlds begin with `fixes1` | Same assertions. Since this verdict, `Simulation.KeepsThemAcrossTheStartOfTheFixes` begins before that start |
| Expected failures that became plain tests; bridges' keys; all others | As strict, or stricter |

## Loosened earlier

| Test | Commit | Verdict |
|---|---|---|
| `Visit.AnUnheardHostIsWaitedFor…`; `VisitTest.ADeadServiceIsOffline…` | dea3065f | **Still looser.** The wait is back from 7 s to 14, of the first 15. Five lookups were tried: it makes seven, of which two ask a quorum |
| `test_a_visit_to_a_dead_host_asks_each_point_once` | eca4c4b5 | Restored to five attempts. 60 runs of 60 pass on a loaded machine |
| `test_a_minute_of_faults` | 4ad856bd | **Still looser.** It has the same rules, but runs on a quiet machine |
| `test_a_full_service_is_busy_until_it_freezes` | eca4c4b5 | It had 6.5 s for 2. Since this verdict it has 2 s again, and first rests for 5 s more, so that no point still counts the host as slow |
| The directory's check of schedules | 1bf4bc1f | **Still looser** for visits, which it holds to one liar, as is promised. Since this verdict it counts only the liars that answered that visit. The old count of seats that lack a revision was wrong: it counted a liar twice |
| Three checkers that copied the rule for catching up | 1bf4bc1f | The old ones were wrong, and today's are stricter. They are [not wholly independent](reading-seats.md#the-checkers-came-first) |
| `test_a_vote_on_the_cap…` | bce0dade | Restored: a vote raises a weight again, though not past the default cap. 20 runs of 20 pass |
| `GuardsInUse.AStatedCapacityIsSpread…` | 45995111 | The old test was wrong, since it hung on one seed. Today three of five must meet its 1.3 s. They take 1.05 to 1.15 s |
| `OwnKeys.AHostThatLearns…` | 9f6b8c48 | The old test was wrong: it asked before a knock could arrive. Tried again, it fails in one way of four |
| Two tests of `test_early_data.py` | b73ff34f | The old ones hung on a race, but these would pass if requests hardly ever went early. So `EarlyRequests.AllGoEarlyOnACalmNetwork` asks eight of eight, in the simulation |
| `SlowGuard.…MarkedDownAgainAndAgain` | c51b0679 | As strict: more seeds make an expected failure harder to clear. Two of the first 24 fail, as the known issue says |
| `test_a_busy_seat_keeps_to_its_quota` | 2905383b | The old test was wrong: a quota is a sum, not a rate. That a guard passes its quota is a known issue |
| Two tests of a replaced host in `test_winding_down.py` | 3975b34e, e0fa6bfd | The old ones became wrong. A descriptor lists a standby too, and a session may resume at its own host |
| `test_the_last_periods_quorum_does_not_vouch…` | 645fe48b | The old test was wrong: revisions of different periods do not compare. Today's asks what is promised |
| Keys for 75 s in `test_standby.py`; 48 relays in `…still_gets_the_last` | de90fe28, 25b09912 | The old set-ups were wrong. The assertions are the same |
| `Lag.PingsSeldom…` | aa99dd71 | **Still looser,** by design: exactly 15 pings after a late pong, for 13 |
| `Publisher.AnAuditAsksEverySeat` | 246ba11d | Restored, as `Publisher.ARoundOfAuditsAsksEverySeatOnce`. A round is now one call for each seat |
| The roster's schedules with liars may need a recovery | 3d47e2a8 | **Still looser.** They are excused only if too few authorities have a record |
| The floor on `owed_with_seats_dead` | 1bf4bc1f | Stricter for the usual ring, at 1/4 for 1/8. Other shapes had 1/16, and have since got 1/8 back |
