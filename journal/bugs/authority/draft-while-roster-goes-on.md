# A draft was made while the roster went on

**Found by** a model tester of the operator's tools, on 0.2.0.

**How it showed.** At an authority whose clock was 30 s off, `recovery draft` did not refuse.

**Cause.** The last entry's age was taken by the wall clock.

**Fix.** It is taken by network time, when entries have confirmed that. A later tester drafted at a wiped authority too, since only one that
was voting made the check. Now one that hears a voting quorum makes it too.

**Cost.** None.

**Test.** `test_council.py::test_no_draft_is_made_while_the_roster_goes_on_though_the_clock_is_off`, `test_a_wiped_authority_that_cannot_rejoin_*`.
