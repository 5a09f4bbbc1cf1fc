# With the authorities down and relays frozen, a replacement near a rollover failed

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** With periods of 60 s, every authority dead and two relays frozen, 11 of 24 runs of `serve --replace` exited 1 after 30 s, as did 9 of 12 with 0.4.0. They said "it is checking that no other host serves it" or "its descriptor is not published".
The old process went on, but in three of the four rounds with a failure, 2 to 4 of about 170 visits got `timeout`.
None failed of 24 with the authorities up, of 16 with no frozen relay, or of 16 in the middle of a period of 120 s. So it should be rare at 4 hours.

**Cause.** The new process took its network time from the disk, where it was last stored as a period expired. With no authority to correct it, it was up to a period behind, and so took the last period for the present one.
Its seats refused that period's descriptor once it had expired, so the service was not findable until the process's own time had passed the rollover. A trace of every Put showed that at once: the next period's descriptor had landed within 0.4 s.
The frozen relays only made the start slow enough to pass the expiry.

**Wrong guess.** That a silent seat makes each first try hold its turn for 5 s where nothing can be acknowledged. Ending such a try once a write quorum's worth of seats hold the descriptor left 13 of the first 20 seeds stalled.

**Fix.** The time is also stored as each period ends, and a host stores it before it lends its folder.

**Left.** A host that is off across a rollover, with the authorities down, still goes by the period in which it stopped. It publishes for the wall clock's period too, so it is found, but says that it is not published.

**Test.** `LoneHost.WithoutAuthoritiesANewProcessIsInTimeToReplaceIt`. Before, 15 seeds of 24 stalled for over 30 s, and now none of 48. It kills the old process, so it does not cover the store before a loan.
For what is left, `test_open_hosting.py::test_a_host_that_was_off_as_the_roster_stood_still_knows_that_it_is_found` is expected to fail.
