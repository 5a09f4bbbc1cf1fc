# Forty faults, chosen without reading the tests

Of 43 faults planted in 0.1.0, 14 passed every test that was run. Each of those got a test, which says little
about the next slip. So a model that wrote neither the code nor the tests chose 40 more, from the source and
`docs/promises.md` alone, and wrote the list down before it opened a test. It had seen the earlier faults, and
the names of tests that the promises give. They are in `tests/planted/slips.toml`.

## Method

At 4a8f68b, each was compiled alone and linked into the whole unit tests of the nearest one to three layers.
One that passed those was linked into the program, and met the 1 to 14 end-to-end tests nearest to it, once.
The whole end-to-end suite was not run on any, so "survived" may overstate.

## Result: 11 of 40 survived

| Area | Planted | A unit test failed | Only an end-to-end test | Survived |
|---|---|---|---|---|
| Directory | 7 | 4 | 0 | 3 |
| Roster | 9 | 8 | 0 | 1 |
| Paths and pins | 5 | 2 | 1 | 2 |
| Trunks and forks | 2 | 2 | 0 | 0 |
| Handshakes | 3 | 3 | 0 | 0 |
| Introductions | 3 | 2 | 1 | 0 |
| Sessions | 3 | 2 | 0 | 1 |
| Isolation | 2 | 1 | 1 | 0 |
| Logs | 2 | 0 | 1 | 1 |
| Who may use a key | 4 | 0 | 1 | 3 |
| All | 40 | 24 | 5 | 11 |

That is 28%, against 33% before. With samples this small and picked by hand, it shows no gain. Every survivor
changes behaviour, and the code was right in each case.

| Survivor | Why nothing saw it | Now fails |
|---|---|---|
| A ring that was drawn anew says not found | The directory's simulation had no recovery entry. The end-to-end test has an assertion for it, which passed | `Lookup.ARingThatWasDrawnAnewCannotCallAServiceNotFound` |
| A seat stays sure when its store cannot be read | The simulated store could always be read, and on real processes only one seat was harmed | `Outages.SeatsThatCannotReadTheirStoresMakeNoQuorum` |
| A copy counts although it could not be written | The seat with a failing disk had nothing to copy | `Outages.ASeatIsUnsureUntilItHasStoredWhatItCopied` |
| A bar leaves a listed relay up | The census marks it down too, except while a third of the relays are silent | `Rules.ABarTakesEffectWhileSilenceMarksNobodyDown` |
| Guards that could not be stored are used | Tests checked the order of a write that succeeds, and that one that fails is survived | `SeclusionTest.NoGuardIsDialledUntilItIsStored` |
| A host leaves its guards after 3 minutes, not 2 hours | The outage in the test lasts 40 s, and the follower's own test passes in its own figure | `SeclusionTest.AHostKeepsToItsGuardsForTwoHours` |
| A request that may have arrived is sent again | Tests lost cells and paths under a request, but not its session | `test_a_request_that_may_have_arrived_is_not_sent_to_a_restarted_host` |
| A client logs the name of a damaged key file, which is an address | The search for addresses met no damaged key | `test_a_damaged_key_is_reported_without_its_address` |
| Two users share a session | The test asked only who gets the keys | `test_each_user_has_a_session_of_their_own` |
| A caller whose user cannot be told counts as root | Every caller was local and still connected | `Socket.TakesACallerThatHasHungUpForAnUnknownUser` |
| A client that is revoked while it joins gets its session | Only sessions that had begun were revoked | `Sessions.AClientThatIsRevokedWhileItJoinsGetsNone` |

The state machines that have a simulation or a hostile peer did well. The survivors are mostly what happens after a
local failure, and the wiring between parts that are each tested alone. The next 40 should go there.

An origin's two hours needed a clock that a test can move. `ManualTime` now takes any kind of scheduler as its base,
so a real `Origin` runs on a loop that opens no socket, and six hours take under a second.

## Two false catches

Both first showed as "caught", and were found only by reading why the test had failed.

- A test of the link layer was failing with no fault planted.
- An end-to-end test did not find the rogue relay, which it looks for beside the program.

So `scripts/plant` first runs each test with no fault, from a folder laid out just as the faulty copy's is. It also
takes end-to-end tests now, at the cost of one compile and one link, where a second checkout would need a whole build.
