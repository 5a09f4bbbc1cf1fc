# A network with every relay dead was called usable

**Found by** a model tester of the operator's tools.

**How it showed.** `network status` said so through ten minutes of doubt, and called its own authority "NOT VOTING"
while it voted.

**Cause.** `usable` went by the roster's marks, which the doubt holds back. The authority's own row went by its
health.

**Fix.** In doubt, relays that are silent do not count. The row says whether it votes.

**Cost.** An authority that is cut off from the relays calls the network unusable.

**Test.** `test_council.py::test_a_network_whose_relays_all_die_at_once_is_not_usable`.
