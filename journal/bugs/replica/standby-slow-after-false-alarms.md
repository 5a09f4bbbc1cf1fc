# After a dozen false alarms a standby took over a minute to take over

**Found by** a model tester: 68 to 81 s, where 30 s is promised.

**Cause.** At each alarm the publisher was shown the first host's descriptor, and counted a bid. It then gave way, and never made the bid. Only an acknowledgement
cleared the count, and past three bids a publisher pauses for up to a minute.

**Fix.** Giving way clears it. The pause is for two hosts that go on outbidding each other, and neither of those gives way.

**Test.** `Publisher.IsShownARivalAgainAfterGivingWayToIt`.
