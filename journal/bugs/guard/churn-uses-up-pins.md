# Hours of heavy churn leave a host with no pins

**Found by** the model tester for directories.

**How it showed.** With 60% of the relays replaced an hour, a running host was `offline` after four hours, while a
new one worked.

**Cause.** Each list may replace six pins, and then one in four hours. Standbys used all of that up.

**Open.** The last replacement is now kept for a list that has too few usable pins. At 5% an hour, five simulated
hosts were never without a path in two weeks. At 60% no safe rate will do. A pin then lasts 100 minutes, so a list
needs at least 14 draws a day, and has 6. Nothing in the roster tells a relay that left from one that was knocked
out, so an attacker would get any rate that churn gets. With 5% of the weight, 14 draws a day give it a guard within
a day more often than not.

**Considered, and wrong guesses.** Scaling the allowance by the roster's turnover would let whoever starts and stops
relays buy draws.

**Cost.** A burst now replaces five standbys at once, and not six.

**Test.** `PathTest.StandbysThatLeaveDoNotTakeTheLastReplacement`,
`PathTest.WeeksOfFivePercentChurnAnHourSeldomLeaveAHostWithoutAPath`. Expected to fail:
`test_without_pins.py::test_a_host_outlasts_the_loss_of_nine_guards_of_a_colour`.
