# A running host whose six guards die is offline for hours

**Found by** the model tester who checks promises, in the rig's `churn`.

**How it showed.** All 93 visits to one host failed after 24 of 66 relays had gone. `status` blamed the connection.

**Cause.** It hears of the roster only from its guards, and asks nobody else for 2 to 4 hours.

**Fix.** `status` now says what it waits for and how long, once its roster is 45 s old. The wait stays: dead guards look like blocked ones,
[as for a node that was off](away-three-days-no-way-in.md), and the same copy of a roster ends it.

**Later.** A running client now [asks other relays](../../roster-search.md) in seconds. A host's wait is what keeps its address from being linked to its services, so it stays on purpose.
`status` names `rejoin`, with which its operator ends it without a restart.

**Shortened in 0.4.1.** After the wait, the first four outsiders are asked 30 s apart, where they took 30 to 60 minutes. They are the same three relays and an authority.

**Built, and taken out.** In b7dc1e84, a host that had been off for 12 hours waited only 10 to 20 minutes. Whoever sets its clock by NTP could forge that, against the promise of 2 hours. It would have changed this:

| The guards | With the long wait | With the short one |
|---|---|---|
| Have left | An outsider sees the address, the roster's height, and the service's return | The same outsider sees the same, sooner |
| Are blocked on the line of a running host | An outsider is asked after 2 hours | The same, whatever the clock and however often it restarts, since a wait that has begun is stored |
| Are blocked as it starts, after a real or forged absence | After 2 hours | After 10 minutes. Whoever runs the line knows the address already, and could have blocked for longer |
| Are out of reach, since its own line is not up yet | Nobody is asked for 2 hours | Nobody for 10 minutes. Then an outsider sees the address if the line returns within 1.5 s of a turn: about 0.2% of the rest of those 2 hours (calculated) |

With 36 real relays whose clocks had all moved on by two days, a host served again 690 s after its start (one run).

**What is left.** Every host waits as before. Its guards' death looks just like a block, so any shorter wait is the attacker's too.

**Weighed on paper,** and not built:

| Cure | Why not |
|---|---|
| Ask at once after an absence | After a power cut the router comes up minutes after the host, so outsiders would often race the guards |
| Ask at once, and wait before publishing | The outage is as long. Only a wait of hours hides which service came back |
| Go down all 32 outsiders, as a client does | Relays that stay for days are few, and an attacker's do. With 5% of the weight, it would be the one to answer in over a third of two-day absences |
| Keep more guards in reserve | Twelve would make two days' chance 35%, and double the relays that may learn the address |

**Test.** `SeclusionTest.AfterItsWaitAHostAsksThreeRelaysAndAnAuthorityWithinMinutes`. Expected to fail: `test_a_running_host_outlasts_the_death_of_all_its_guards`. Also `test_without_pins.py::test_rejoin_brings_back_a_host_whose_guards_have_all_died` and `::test_a_running_client_outlasts_the_death_of_all_its_guards`.
