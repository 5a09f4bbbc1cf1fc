# Founders with only their keys could draft no recovery entry

**Found by** a model tester of the operator's tools.

**How it showed.** On a network that had never signed an entry, `recovery draft` said for ever that 0 of 0 relays had been heard.

**Cause.** Only relays that the roster lists were counted, and it listed none.

**Fix.** With no roster it says that the entry would found the network anew, and that `--force` is right if the network never had
one or every copy is lost.

**What was tried.** The first fix drafted without `--force` once enough relays with no roster had checked in: over half of what the first
ring waits for. A model tester who tried the fixes emptied the authorities and 7 of 24 relays, with the rest out of reach. The draft
succeeded, and the network lost its rulings and descriptors. Relays without a roster cannot show that no other has one.

**Cost.** Founders with only their keys must give `--force`.

**Test.** `test_recovery.py::test_founders_who_have_only_their_keys_can_start_a_network_that_has_no_roster`.
