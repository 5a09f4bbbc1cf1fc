# Owed fetches failed while the relays were saturated

**Found by** the storm and the outside check on starved machines (a11), where it was never traced.

**How it showed.** In the simulation, 200 introductions a second at one host, through 24 relays. With every seat up, these of about 210 fetches
gave `no_quorum`: 15 if each relay can send 4 Mbit/s, 77 at 1, and 138 at 0.5. That is seed 1.

**Cause.** Under a bandwidth limit, a relay offered each batch of quiet cells to its links in a fixed order, and a slow relay's batch is one cell.
So a link that was never empty took everything. The others could not even answer a ping. In 20 s, relays closed over 100 links for silence, and
over 160 clients and the host left a live guard. **So a flood could move a guard.**

**Fix.** Links take turns. With that alone no fetch failed, no link was closed and no guard was left.
At 1 Mbit/s all 201 fetches on seeds 1 to 3 succeeded.

**Wrong guess.** That a lookup's circuits waited in the same queues as the flood's. Those queues were short beside the wait for a turn.

**Not shown.** The two first sightings were on machines short of CPU, with no bandwidth limit, so they had another cause. A seat that is starved counts as out.

**Cost.** None.

**Test.** `LinksTest.UnderALimitACrowdOnOneLinkLeavesOtherLinksTheirTurns` and `test_past_capacity.py::test_a_flood_that_fills_the_relays_fails_no_owed_fetch`.
