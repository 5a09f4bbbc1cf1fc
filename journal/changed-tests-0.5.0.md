# Tests that changed for 0.5.0

A model that wrote none of the changes read every difference to an existing test, tool, promise or known issue, from f73a8d35 up to d6dcd267, and in four commits that had not yet landed, up to cc8dd89e. It asked of each whether one as strict took its place, whether it covered only a mechanism that was to be deleted, or whether it was loosened. New test files were not reviewed. Nothing was built or run, so this page does not say that a test passes, or that it fails without its fix.

## Loosened or doubtful

The worst come first.

| Test | What changed | Why it matters |
|---|---|---|
| **Loosened.** `test_deaf_backends.py::test_a_frozen_backend_yields_and_one_that_a_visitor_holds_does_not` | Each server now runs as a user of its own, and the file is skipped unless it is run as root. It also gained cases | The new rule excuses a backend while any listener of its user has a connection open. So a frozen backend of root's, or of a user with other servers, may keep the service from its standby unless `--health` is set. 0.4.1 found it. The guide and the journal say so, but the old known issue went and no new one or expected failure came |
| **Loosened.** `ResumeRush.*`, four tests | Deleted with the mechanism, as planned. Two held that a visitor cannot begin or lengthen a rush, and that a session counts once | The cap of three head starts now does that job, and has no test, as the journal admits. Only the benefit is tested, in `ThinHost.*` and `DeskTest.*` |
| **Loosened.** `PointSetTest.RepairsWaitForCircuitsThatCanBeSpared`, `ANewServiceGetsItsFirstPointsThoughCircuitsAreScarce` and `ANewPointThatNobodyWaitsForIsPutOffByStrainButNotForEver` | The first two went with the wait for a spare stem. The third required all three points within 3 minutes of lasting strain. Its successor requires 101 of 300 after a minute, and all only once the strain ends | Nothing now bounds how long a service stays on one point while strain lasts. `StrainThatNeverEndsDoesNotExcuseAPointForEver` covers only a lone service |
| **Loosened, with reason.** The flood tool, `tools/flood/flood.cpp` | Its 12 s start again when the point first replies | 9 to 89 introductions in each of 0.4.1's runs counted as `silent_at_point`, and now none does. The new flood test asserts that zero, and the tool's change was not measured apart from the fork queue. The promise does count from the point, and the limits of 9.5 s from it, 10 s when calm and the rig's 12 s all stand |
| **Loosened, by design.** `GuardWatchInCrowd.ALateGuardIsLeftEarlyOnlyOnTheRostersWord`, renamed, and `GuardWatchTest.ASilentStandbyIsNotDialledAgainOnceAnEarlierGuardAnswers` | The standby must stay undialled for 499 ms, where it was 2,499. The second test now has a client, where it had a host | A second guard sees a node's address sooner. The changelog gives the new odds |
| **Doubtful.** `RestingHost.SeldomWakesAndStillLeavesASilentGuard` | If a descriptor was published in the five minutes measured, they are thrown away and the next five count | The limits are the same, but this is a second try. Idle cost during a publication is no longer bounded here |
| **Doubtful.** `KeysThatStandInShortPeriods.AStreamOutlastsTheClientKeyThatOpenedIt` | Moved to `BeforeProofsStart` | It no longer runs on a network with `steady`, which is the default. It should run on both |
| **Doubtful.** `test_published_ports.py::test_a_crowd_does_not_overflow_a_published_server_that_defers_accepts` | It waited until the server saw the crowd. It now sleeps twice for 1.5 s | On a slow machine it can pass before the crowd has arrived |
| **Doubtful.** `PublicRules.AGuardWithTwoAddressesKeepsItsRoleAtAnyBandwidth` | It no longer turns `fixes1` off | Its deleted comment said that another rule then keeps the role too. So it no longer tests anything about two addresses |

One new known issue is the price of a fix: with the window of dials, a confirmed visitor can be reset by a distant backend whose backlog is 5 or less. It is listed, and has its expected failure.

## Fine

- **Revocation** (`test_revocations.py`, `ClientRecord`, `ClientModel`, `Membership`, `SixteenHosts`, the planted faults): rewritten for the new rules, as strictly. A deleted line must now ask for a command. The tests of clocks went with the clocks.
- **`fixes1` and 0.4.0** (`UpgradedNetwork`, `MixedAuthorities`, `Leases`, the older lender, cases before the start): they covered only deleted code. A client's wait and the refusal to replace 0.4.0 have new tests.
- **Resets and slow readers**: the tests of timers gave way to stricter ones, in both directions. Two promises now say that a reader who is behind first gets what had come, so its reset can be later. That was the plan.
- **The key watch**: more cases, and what remains before `steady` is a known issue with a test. One planted fault moved to a test that notices it.
- **Expected failures that became plain tests** (distant backends, drains, early data, thin and woken hosts, bridges, key files, `run`, Python, `check`): the same assertions or stricter. The corked write may now also pass by arriving whole, which is no loss.
- **Known issues that were narrowed** (splits, a private host with no quorum, credentials for a proxy): each remainder is listed and has an expected failure.
- **Downloaders**: two expected failures became lines in the guide. The refusal to resume under a plain name is `share`'s own choice, and is still tested.
- **The HTTP proxy**: new answers from the RFCs, and `incomplete` for half an upload. Two tests now name a user or a browser, since curl without credentials shares no session.
- **Restarted clients, systemd's messages, the store's check**: they follow the new behaviour, as exactly as before.
- **Fixtures** (`RetriesDoNotPileUp`, the slow guard's standby, renamed types): set up so that the old conditions hold, with the same assertions.
- **The simulation, rig and scenarios**: new reports and scenarios, and no checker or goal changed. A simulated restart is of the process and not the kernel, so saved points help in it, as they would not after a reboot.

## What came of it

| Finding | Outcome |
|---|---|
| The deaf backend's new rule | Undone, with the old tests and the known issue back |
| The cap on head starts | It has a test |
| `PointSetTest` and `RestingHost` | As strict as before for one service. A host with 200 spare points to mend under lasting strain takes 17 minutes, where it took under 3 |
| The flood tool | It stays in [a patch](fork-queue.md) |

## From cc519e25 to 489ed535

A model reader that wrote none of the changes read every difference to an existing test, checker, tool or scenario. New tests were only skimmed. Nothing was built or run. The weaker come first, worst first.

| Test | Verdict | What changed, and what is no longer checked |
|---|---|---|
| The simulation's check `replies` | **Weaker** | If any machine group has a `relay_mbit`, an introduction that never left, or was lost before its point while the flooder thought its guard strained, is excused. The loss may have been at any hop. One such case also lifts the 10 s limit from all the others. The promise does count from the point, and 9.5 s from there stands. No test shows that the check still fails on such a network |
| The flood tool | **Weaker** | A try was silent after 12 s. One that has left now gets 24 s to reach its point, and 12 s more there. So `silent` and `silent_at_point` fall with no change to the network. The rig's 12 s and `balanced` stand |
| The two flood tests of `test_past_capacity.py` | **Weaker** in part | `silent == 0` left the expected failure, so nothing asks that unsent introductions ever get an outcome. Their new plain assertions are gains, but use the tool's longer waits, and not the promised 9 s from the point |
| `test_windows.py::test_a_reset_is_never_a_clean_end_in_either_direction` | **Weaker** | The client is put to sleep before it is killed, so no running client is killed with a stream open. The stream outlasts the sleep, so the kill still causes the reset. Wine had left the socket open in 2 of 37 such kills. The guide still lists this promise as tested |
| `Directory.WhenFull…`, `ChargesWorkForSpaceAsItFills`, `JunkThatPaysItsToll…` | **Weaker** | They moved to a network without `steady`. With it, they no longer show that a seat takes right work, refuses wrong work, or declines when full. Only the price is tested there |
| `Fetch.CountsTheWaitForItsClientTowardsItsTime` | Unchanged in the end, but **doubtful** | It came to expect `timeout`, and went back to `no_quorum` after a later change. So it requires an answer that the known issues call wrong, and that issue has no expected failure |
| `Measuring.NoneOfTenEqualRelaysWeighsAStepTooLittle` | Stricter on each seed, but **fewer seeds** | It asks of the least relay, and not the median, and the old code met that on none of 12 seeds. But it runs seeds 2 and 3, where the expected failure had 2 to 17. No run of 13 to 17 is recorded |
| `LimitedGuard.VisitsBesideUploadsCanGetTooLittleOfItsRoom` | **Weaker** under sanitizers only | It is skipped there, so these visits beside uploads are not checked for memory errors. The plain build keeps every assertion |
| `test_the_newsroom_guide` | Follows the tip drop's move from nginx to `receive` | 500 MB still arrives whole and cannot be fetched. The restart now spans half a request, and not half an upload: that a restart cuts a drop's uploads is a listed limit. A cut upload is in `test_tips.py`. Seizure and retiring run on the website, and not the drop |
| `test_receive.py::test_every_part_with_content_is_stored` | Follows the new meaning of a `message` field | Another name takes its place. The changelog gives the step, and `test_tips.py` tests the field |
| `test_a_client_resolves_nothing_and_dials_only_the_network` | Follows the watch on routes, and is as strict | It allows `getsockname` and a `NETLINK_ROUTE` socket, which reach only the kernel. The checks of destinations and raw sockets stand |
| `Verdict.Table`, `CallVerdict.*` | As strict | A flag became a type. Every old row has its old error and time, and the new rows follow `overloaded` for whatever a full network explains |
| `ManyTransfers.ToAClientLeaveTheirSessionsRoomToOpenMore`, `Windows.*`, the session's `Simulation.*` | As strict | An expected failure must now pass, in 10 s and not 40. No old window test changed. The checker excuses a visitor that crashed, which only the new test has outside harsh weather. Two new expected failures are listed |
| `PeerWithJunk.CanFillASeatToItsLimitWithNoToll` | Follows copies no longer counting towards a seat's limit | Its successor requires that a service gets in and pays nothing. The bounds on the disk stand. The fixture's store is four times as large, since tolls begin at a quarter of the old share |
| `RefusalTest.ARefusedPoolSparesOnlyAFewCircuitsForUpkeep` | Deleted with the wait for a spare stem | `UpkeepGateTest` covers what now paces upkeep |
| `PointSetTest.UnderStrainSparePointsComeBack…` | Stricter | 2 minutes, where it was 17 |
| The rig's record of faults | Follows a new kind of scenario | A throttle with no end now counts as lasting. No old scenario has one. The new ones that do are never calm, so rules for calm judge nothing in them |
| Hedging, pins, links, fuzzers, `own_load_test.cpp`, the other scenarios | As strict | Renamed or moved, with the same limits, or given more cases |

**Repairs,** each as the reader proposed. The check `replies` is as it was, so it again reports a broken promise when a guard holds a flood back. The flood tool gives a try 12 s to reach its point and 12 s there. Both flood tests ask for `silent == 0` again.
A running Windows client is killed too, and a seat's toll is tested with `steady`. The fetch's false `no_quorum` is an expected failure. Measuring passed with `LH_SCHEDULES=17`, and one seed of the visits beside uploads runs under sanitizers.

One change came after that reading, and has had no second reader. `test_nobody_past_the_guard_can_tell…` now allows today's release the tag that asks for late signals, in two messages, since its network has `steady`. Both releases must still show the same tags.

Nor have two that came with [fewer packets](delayed-acknowledgements.md). That test also allows the tag that marks a lookup's second leader. And the expected failure for sessions that share a line unevenly looked at up to 12 seeds, since its one seed came to share evenly and 7 of 12 did not. That issue has since been fixed.

## The repairs, read again

Another model reader compared f2e4d1a0 and c8807001 with cc519e25.

| Test | Verdict |
|---|---|
| The check `replies` | Byte for byte as it was |
| The two flood tests | Stricter: the old expected failure, and new plain assertions |
| The flood tool | **Still laxer in one count.** A try may take 12 s to its point and 12 s there before it is `silent`, where it had 12 s in all. Only expected failures ask for `silent == 0` alone, and `balanced` still allows 10 s |
| `Fetch.CountsTheWait…` | As strict: its two assertions together allow only the old answer |
| A seat's toll | As strict before `steady`, and now tested after it |
| Visits beside uploads | As strict in the plain build. Sanitizers see one seed of 16, and no counts |
| Windows | It had no test then. The kill of a running client accepts a hang, but never a clean end |
| `test_nobody_past_the_guard_can_tell…` | As strict. It excuses one tag in two messages, and both releases must still match. `LateRelays.NotBeforeTheVotedStart` covers a network without `steady` |

## From 9007253c on

The same reader read each change to an existing test or checker.

| Change | Verdict |
|---|---|
| The flood tool hedges (466e8cd8) | **Weaker** for whatever reads `balanced` alone, as three assertions and the rig's report do: it was true though a try that a point held had stayed silent, if its hedge was served. The simulation's and the rig's checks still caught that |
| `test_a_flood_among_stalling_relays…` | New, and **loosened** before it landed: it no longer asks that all are served, or that `replies` holds. So it rests on `balanced` |
| The test of releases allows the leader's tag | As strict, for the same reason as above |
| Sessions that share a line | Stricter: an expected failure on one seed must now pass on twelve |
| A relay's `0.0.0.0` | Follows the new meaning of that address. Another bad one still exits 2 |
| The first two, mended | `balanced` is false again if any try was silent or late, and that test has its first assertions back. It passes |
| `LoopStall` | Laxer: the sleep is half as long again and has five tries, since waits for a processor no longer count |
| Seats, late pins, the start page, the browsers' sites | Given more cases, with the same limits |

## From 35b04fb5 to 489a5708

A model reader that wrote none of the changes read every difference in `tests/`, `rig/`, `scenarios/`, `tools/`, `scripts/` and `src/`. Nothing was built or run. No checker changed, and no test was deleted.

| Change | Verdict |
|---|---|
| `LimitedGuard.VisitsBesideUploads…` | **Its goal was lowered, and has since been restored** with its known issue, since its seeds give 111. It was lowered as its known issue went: the expected failure asked for 112 of 180, and the plain test asks for over 100. Its floor rose from 70, with the same seeds and load. Six sets of seeds average 112.3, for 0.4.0's 113 and 0.4.1's 95. So the loss has gone and its return would be caught, but one of up to a tenth would not |
| `whole-target:slow` | **An easier run under the old name:** 600 workers, as 0.4.1 had, where it had 450 and missed its goals. Load, faults and goals stand. The old case is `slow-450`, and its results were relabelled |
| `SlowVanguards.…SayBusy` | Stricter: the same seed and load must now pass. What remains at a busy host is listed, with expected failures |
| `LastGuard.CanBeTooSlow…` | New, and an expected failure. It went from 3 seeds to the first of 40 that fails, which keeps an open bug in sight |
| The planted fault that keeps a trunk's secret past the hour | As strict. The secret lasts 1,000 hours and not for ever, and the unchanged test looks at 59 and 60 minutes |
| The other planted faults | The same faults, in moved files. The old text of each is still found in its file |
| `test_windows.py` | As strict: the same two commands, now read from the guide |
| `test_past_capacity.py` | One new expected failure, which is listed. The old tests are untouched |
| `AnOrigin.StaysWithItsThirdGuard…` | Stricter: eight seeds for one |
| `GuardWatchInCrowd.AGuardThatOwesAnAnswer…` | As strict. It asks `PinChoice::evicts`, which now has that rule, at the same moments |
| `LoopStall.IsOneLongTask…` | The same limits. It turns the count on, as only a relay now does |
| `LateMarks`, `LatePins`, `OtherColoursLoad`, `StreamGateTest`, renamed types | Shared fixtures and names, with the same seeds, times and assertions |

Three older changes had had no second reader:

| Change | Verdict |
|---|---|
| The repair of `balanced` (2635d54e) | As strict as before the hedges: a try that is silent, or answered after 10 s, unbalances the ledger. A hedged try that ends in another error, such as *unheard*, no longer does if its twin is answered, as with a real client |
| `test_full_seats_are_not_swapped_for_a_full_spare` (c7104a69) | Stricter: the old case is unchanged, and two more have its assertions |
| `Pace.OnlyTwoLateStems…`, renamed (c3ef7035) | Stricter: every old assertion, and one more |

**The counts.** No number was inlined to lower them. Six durations were joined with one that has the same value and another reason: a backend's `kProbeGap`, `kNeededFor`, `kBusyAfter`, catching up's `kPatience`, `kPauseAfterPaying` and `kShortStall`.
Seven more are doubtful: `kUsualMemory`, `kGather`, `kLongestBare`, `kCalmTick`, `kStrangerReturns`, `kBusyGap` and a published port's `kLongestStall`. With all 13 back there would be 606, for 0.4.1's 623.

**The source** showed no bug. Three changes of behaviour came with the simplifying. A stem pool's restock shares a timer with its pauses, so it is skipped during one, and holds refills back for 2 ms.
A relay tidies its links every 10 s, and not every minute. A host with `--loops` now times its vanguards as other hosts do, though it still never leaves a late one.

## After the final code

A model tester who wrote none of these read the old and new versions, and ran nothing.

| Change | Verdict |
|---|---|
| `test_a_full_directory_refuses_in_words_and_evicts_nothing` (a7d48352) | As strict on its own promise: the same assertions, services and time, and the descriptor must now also outlast a restart into a full store. **It covers less:** no real process pays a toll in any test now, and the change steps around an [untraced stall](bugs/directory/full-directory-test-flaky.md) that may be the product's |
| The outside trial of a restored list of clients | Stricter. The first host must still keep the stream and serve a new visit. `reload` must now exit 1, as the changelog says, and six more things are checked |
| The outside trial of a `revoke` and a later `allow` across a cut | **Laxer,** as the new rule is. The old one wanted the `allow` to hold, and it still does not: it is undone, and passes because it warned. New checks want it to hold once repeated, and the first host to keep the client out. Its short cut is said to need no warning, but would pass with one. It gave none |
