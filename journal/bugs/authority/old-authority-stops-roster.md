# An authority of 0.4.1 and a full disk stop the roster

**Found by** a model tester.

**How it showed.** `steady` had started, one authority of four ran 0.4.1, and another's disk was full. No entry came for as long as a relay stalled, or for good once a late mark was due to be lifted, while three voted and all were in touch.

**Cause, as read.** `mark_late_relays` changes a mark if a quorum of reports asks, and 0.4.1 works out another entry from the same reports. An authority that cannot vote still reports. So two sign one entry and one another, in every round.

**Open.** No attempt has been made yet.

**Test.** `LateRelaysTest.AMarkCanSplitTheVoteWithAnAuthorityOfRelease041` is expected to fail. It tests the rule, and runs no old program.
