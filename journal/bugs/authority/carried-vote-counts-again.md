# A vote that was carried in an authority's absence counted again

**Found by** a model tester of the operator's tools, on 0.2.0.

**How it showed.** A voted for a bar, and was down while the bar was carried and lifted. On its return the
vote was waiting again, so two more could carry it.

**Cause.** A vote is dropped when the roster shows it carried. An authority that catches up sees only the last
state.

**Fix.** The roster keeps the height at which each of the last 4,096 motions was carried, and `motions` the height up to which its
votes have been checked against that. A height in each ruling would not do, since a ruling that says nothing is dropped. Dropping votes at every
restart would lose those that still wait.

**Cost.** 16 bytes of roster for each motion, up to 64 KiB, and format 3 of `motions`. An authority that misses 4,096 motions drops all its votes.

**Test.** `test_council.py::test_a_vote_that_was_carried_in_its_absence_does_not_count_again`, in which another vote stays.
