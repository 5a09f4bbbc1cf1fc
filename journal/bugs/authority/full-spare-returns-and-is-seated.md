# A full directory that was marked down and came back was given seats

**Seen** once in CI: `test_full_seats_are_not_swapped_for_a_full_spare` waited 120 s for every seat to be sure. We suspected catching up, the toll and upkeep. None was at fault.

A step of the clocks can have a slow relay marked down for a moment. If that was an arc's only heir, no heir was *full*, so the authorities wished to replace each full seat, in the hope of a top-up.
The entry that marked the heir up again also granted those wishes. The heir took one seat, and each relay that left took the next. So an arc had three newcomers that could never be sure, and **no quorum for fetches**.
Pausing one full relay until it was marked down showed this at the first try, on the test's own arc and on another.

An entry's rules cannot change between releases, so the wishes did. A relay that the same report wishes to list counts as in line. Two quorums share an authority, so no entry grants both.
An heir also needs a beat in the last 4 s to count as able to store. That covers one that the same entry marks down, and one whose disk filled after its last beat was heard.
