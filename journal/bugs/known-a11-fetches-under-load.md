# Open: owed fetches fail while the relays are saturated

**Found by** the storm and the outside check on starved machines (a11), where it was never traced.

**How it showed.** In the simulation, 200 introductions a second at one host, through 24 relays. With every seat up, these of about 210 fetches
gave `no_quorum`: 15 if each relay can send 4 Mbit/s, 77 at 1, and 138 at 0.5. That is seed 1.

**Cause.** Not traced. It is probably that of [the lost introductions](known-a15-a18-saturated-relays.md): a lookup's circuits wait in the same
queues as the flood's, and a relay cannot tell them apart.

**Fix.** Not attempted.

**Cost.** None.

**Test.** `test_past_capacity.py::test_a_flood_that_fills_the_relays_fails_no_owed_fetch`, which is expected to fail.
