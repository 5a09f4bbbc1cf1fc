# A lone authority moved itself to a mistyped port

**Found by** a model tester of the operator's tools, on 0.2.0.

**How it showed.** The vote carried at once, and relays lost it.

**Cause.** An authority left the check of its own card to the others, even when there were none.

**Fix.** A lone one dials its own card.

**Cost.** It must be able to reach its own new address.

**Test.** `test_lone_authority.py::test_a_lone_authority_moves_only_to_where_it_answers`.
