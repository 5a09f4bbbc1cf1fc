# Tests that were changed, and whether each is as strict

These are the verdicts of a model checker who wrote none of them. They come from reading the changes, except where a run is named.

## Changed for 0.4.1, after 446d4d96

| Test or promise | Verdict |
|---|---|
| An error within 8 s for a silent host: the promise, three tests of `VisitTest` and a row of `Verdict.Table` | **Looser:** 15 s while the host's circuits stand. It is [the price of serving a host that pauses](bugs/short-absence-fails-visits.md). The 8 s is now a known issue, with its own test |
| The promise on revocations, which excepts a host that was given up | As strict. 0.4.0 also excepted every host that had not confirmed, and needed no flag for it. |
| The promises on `refused` and on a client's state | Narrower in words. They now say what the product already did. Stored names are a known issue |
| The promises on a second host, on `reachable` and on draining; the simulation's check `errors` | Stricter |
| `test_a_fetch_outlasts_the_redials…`, an expected failure, from 1,000 packets a second to 700 | The old case had lost its test. **Restored** as a plain one: 24 seeds of 24 pass |
| `test_an_ended_published_server_waits_for_a_steady_reader`; `test_a_published_server_may_answer_and_end` | Stricter on the bytes, which are all compared. `run` now exits 121 and does not wait. One who reads nothing is reset only if the client is gone, [by design](bugs/publish-cuts-steady-reader.md) |
| `test_a_client_that_starts_does_not_go_to_an_address_withdrawn…` | The name is on a new, passing case. The old case is still an expected failure, as `test_a_client_that_cannot_fetch_a_list…` |
| `StolenKeysInShortPeriods.AVisitorCanRefuseKeys…`, removed | With cause: 0.4.0 [cannot read](bugs/upgraded-standby-refused.md) the ledger of a generation that has proofs |
| `test_restart_returns_only_when_the_new_process_answers`, removed | Its successor asks the same of real processes |
| The model of clients takes out the checksum when it edits | The old test was wrong: 0.4.0's guide already said to |
| The directory's worlds begin with `fixes1` | Same assertions. CI runs no schedule from before that start. Run once that way, all 470 pass |
| Expected failures that became plain tests; bridges' keys; all others | As strict, or stricter |

## Loosened earlier

| Test | Commit | Verdict |
|---|---|---|
| `Visit.AnUnheardHostIsWaitedFor…`; `VisitTest.ADeadServiceIsOffline…` | dea3065f | **Still looser.** The wait is back from 7 s to 14, of the first 15. Five lookups were tried: it makes seven, of which two ask a quorum |
| `test_a_visit_to_a_dead_host_asks_each_point_once` | eca4c4b5 | Restored to five attempts. 60 runs of 60 pass on a loaded machine |
| `test_a_minute_of_faults` | 4ad856bd | **Still looser.** It has the same rules, but runs on a quiet machine |
| `test_a_full_service_is_busy_until_it_freezes` | eca4c4b5 | **Still looser:** 6.5 s for 2. The promise allows 6 s for a slow host |
| The directory's check of schedules | 1bf4bc1f | **Still looser** for visits, which it holds to one liar. The old count of seats that lack a revision was wrong: it counted a liar twice |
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
| The floor on `owed_with_seats_dead` | 1bf4bc1f | Stricter for the usual ring, at 1/4 for 1/8. **Still looser** for other shapes, at 1/16 |
