# Open: a vote that was carried in an authority's absence counts again

**Found by** a model tester of the operator's tools, on 0.2.0.

**How it showed.** A voted for a bar, and was down while the bar was carried and lifted. On its return the
vote was waiting again, so two more could carry it.

**Cause.** A vote is dropped when the roster shows it carried. An authority that catches up sees only the last
state.

**Fix.** None yet. The roster would have to say at what height each ruling last changed, and the vote at what
height it was cast, which changes two formats. Dropping votes at every restart would break R10.

**Cost.** Until then, look at `network status` after an absence, and withdraw such votes.

**Test.** `test_council.py::test_a_vote_that_was_carried_in_its_absence_does_not_count_again`, which is
expected to fail.
