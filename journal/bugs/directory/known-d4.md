# Three tests of the directory's promises skipped on a slow machine

**Found by** a search of the tests for skips.

**How it showed.** Each gave up if the network started after a rollover, or its descriptor was about to expire.

**Cause.** They used short periods, to reach a rollover or the removal delay in real time.

**Fix.** They use periods of about four hours, and step every process's clocks to the moment that they need.

**Cost.** None.

**Test.** `test_old_disks_wait_for_the_frozen_seat_that_has_the_revision`,
`test_a_new_client_fetches_the_new_period_just_after_a_rollover` and
`test_a_client_that_has_seen_the_next_period_still_gets_the_last`.
