# An authority of 0.4.1 and a full disk stopped the roster

**Found by** a model tester.

**How it showed.** `steady` had started, one authority of four ran 0.4.1, and another's disk was full. No entry came for as long as a relay stalled, or for good once a late mark was due to be lifted, while three voted and all were in touch.

**Cause.** An entry changes a mark if a quorum of reports ask, and 0.4.1 works out another entry from the same reports. An authority that cannot vote still reports. So two signed one entry and one another, in every round.

**Fix.** The rule for entries must stay, or 0.5.0 would disagree in its turn. So the reports change: an authority asks for no change of a mark while another was last heard to run a release before 0.5.0. That ends when `steady` is required, so that one liar cannot freeze the marks for good.
A comparison of the two releases' sources showed no other rule of `steady` that changes an entry.

**Considered.** An authority that cannot vote could just ask for no marks, which keeps them working beside 0.4.1. But one that dies after it has reported, or [in the middle of the vote](kept-ring-locks-mixed-roster.md), would stop the roster in the same way.

**Cost.** While an authority runs 0.4.1, no mark is set, and none that 0.5.0 has set is lifted.

**The tester's script** ends by requiring that the relay was marked, to show that it had been found late. No fix can give that, since only two of the three voters can work out such an entry.
It was rerun with that check made later: the old authority is upgraded while the relay still stalls, and the mark must then come.

**Test.** `Voting.NoAuthorityAsksForALateMarkBesideOneOfRelease041UntilSteadyIsRequired`. It replaces an expected failure which asked for another rule for entries.
