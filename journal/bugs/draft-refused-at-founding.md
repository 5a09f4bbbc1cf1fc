# Founders with only their keys could draft no recovery entry

**Found by** a model tester of the operator's tools.

**How it showed.** On a network that had never signed an entry, `recovery draft` said for ever that 0 of 0 relays had been heard.

**Cause.** Only relays that the roster lists were counted, and it listed none.

**Fix.** With no roster it counts the reachable relays that have none either, against the number that the first ring waits for.

**Cost.** None.

**Test.** `test_recovery.py::test_founders_who_have_only_their_keys_can_start_a_network_that_has_no_roster`.
