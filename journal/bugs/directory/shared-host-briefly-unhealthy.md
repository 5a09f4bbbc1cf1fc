# A shared host was unhealthy for a moment, with no fault

**Found by** a model tester.

**How it showed.** In the simulation, four hosts that published together said "another host is publishing with the same key", for under a second.

**Cause.** A host that has been outbid four times pauses, and any such pause was a trouble. So was the wait of one that leaves a bid to a twin's host, on 11 seeds of 60.

**Fix.** Publishing counts as under way until the bidding has lasted 20 s.

**Later.** On 2 seeds of 60 a host was unreachable while it revised a descriptor that could be found, and had yet to be acknowledged. That one now serves meanwhile.

**Test.** `SixteenHosts.NoneThatIsWellHasAMomentsTroubleAsOthersJoinAndPublish`.
