# A running host whose six guards die is offline for hours

**Found by** the model tester who checks promises, in the rig's `churn`.

**How it showed.** All 93 visits to one host failed after 24 of 66 relays had gone. `status` blamed the connection.

**Cause.** It hears of the roster only from its guards, and asks nobody else for 2 to 4 hours.

**Fix.** `status` now says what it waits for and how long, once its roster is 45 s old. The wait stays: dead guards look like blocked ones,
[as for a node that was off](away-three-days-no-way-in.md), and the same copy of a roster ends it.

**Later.** A running client now [asks other relays](../roster-search.md) in seconds. A host's wait is what keeps its address from being linked to its services, so it stays on purpose.
`status` names `rejoin`, with which its operator ends it without a restart.

**Weighed for 0.4.1,** on paper. None was built.

| Cure | Why not |
|---|---|
| Count time switched off towards the wait | Only the wall clock can tell that time. Whoever runs the host's line can set that by NTP and block its guards, and so have it dial an outsider at its next start |
| Ask at once, and wait before publishing | The outage is as long. Only a wait of hours hides which service came back |
| Ask outsiders faster after the wait, as a client does with an old roster | It saves under an hour, since every fourth turn is an authority's, and brings that turn sooner too |
| Keep more guards in reserve | Twelve would make two days' chance 35%, and double the relays that may learn the address |

**Test.** Expected to fail: `test_a_running_host_outlasts_the_death_of_all_its_guards`. Also `test_without_pins.py::test_rejoin_brings_back_a_host_whose_guards_have_all_died` and `::test_a_running_client_outlasts_the_death_of_all_its_guards`.
