# A running host whose six guards die is offline for hours

**Found by** the model tester who checks promises, in the rig's `churn`.

**How it showed.** All 93 visits to one host failed after 24 of 66 relays had gone. `status` blamed the connection.

**Cause.** It hears of the roster only from its guards, and asks nobody else for 2 to 4 hours.

**Fix.** `status` now says what it waits for and how long, once its roster is 45 s old. The wait stays: dead guards look like blocked ones,
[as for a node that was off](away-three-days-no-way-in.md), and the same copy of a roster ends it.

**Later.** A running client now [asks other relays](../roster-search.md) in seconds. A host's wait is what keeps its address from being linked to its services, so it stays on purpose.
`status` names `rejoin`, with which its operator ends it without a restart.

**Test.** `test_without_pins.py::test_a_running_host_whose_guards_all_die_waits_until_its_operator_has_it_rejoin` and `::test_a_running_client_outlasts_the_death_of_all_its_guards`.
