# With the authorities down and relays frozen, a replacement near a rollover fails (open)

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** With periods of 60 s, every authority dead and two relays frozen, 11 of 24 runs of `serve --replace` exited 1 after 30 s, as did 9 of 12 with 0.4.0. They said "it is checking that no other host serves it" or "its descriptor is not published".
The old process went on, but in three of the four rounds with a failure, 2 to 4 of about 170 visits got `timeout`.
None failed of 24 with the authorities up, of 16 with no frozen relay, or of 16 in the middle of a period of 120 s. So it should be rare at 4 hours.

**Cause.** Not established. The tester's guess: where nothing can be acknowledged, a silent seat makes each first try hold its turn for the full 5 s. A service is findable only after that try and the last period's, and each new revision begins again.
That cannot be all. In one simulated run the new process began no first try for 15 s of a stall of 45 s.

**Fix.** None was tried, since it was found too late for a change to publishing to be tested.

**Test.** Expected to fail: `LoneHost.WithoutAuthoritiesANewProcessCanBeTooSlowToReplaceIt`. The relays freeze at a rollover, and the new process starts 12 s later. In 15 seeds of 24, none of its four services is settled within 30 s.
Of 96 runs spread over a period, 7 stalled for over 30 s, all at that moment. With the authorities up or no relay frozen, none stalled for over 1.5 s.
The simulation kills the old process, so it shows neither a real replacement nor the lost visits.
