# Two hosts that retire one address may not agree

**Found by** a model tester.

**How it showed.** Their keys had different generations. 45 s later one still said that its retirement was not published, in 3 pairs of 6, and in 2 of 6 with 0.5.0. Visitors were told `retired` all the same.

**Cause, as read.** `Publisher::meet` never adopts a later generation whose revision is lower.

**Open.** No attempt has been made yet.

**Test.** None yet.
