# `vote family` could leave a colour with no guard

**Found by** the model tester for operators, by reading.

**How it showed.** Guards that were voted into a directory's family lost their roles, the last of a colour too, and then no visit could work.
With too many directories in one family, no further ring could be drawn.

**Cause.** Only `admit approved` was checked for what it would leave.

**Fix.** An authority refuses such a vote. It counts its votes that are still waiting, and rulings that are not yet in a relay's listing.
It judges both with and without the relays that are marked down. At first it left them out, and a tester got the vote through while the last guard restarted.

**Considered, and wrong guesses.** Letting the last guard keep its role would put one operator at both ends. `bar` is not checked, since
a hostile relay must go even if the network stops. Nor is `unfamily`, which leaves a relay with a family that it can choose anyway.

**Cost.** Of two relays that clash and are both still to be moved, it assumes that both lose their roles. Such a vote may pass a few seconds later.

**Test.** `test_council.py::test_votes_on_families_leave_a_guard_of_each_colour_and_a_ring`.
