# A vote could not be withdrawn

**Found by** the model tester for operators.

**How it showed.** `admit approved --withdraw` was refused once an approved relay was down.

**Cause.** A withdrawal was checked as if it were the vote.

**Fix.** It is only completed from the roster, and no longer judged.

**Cost.** None.

**Test.** `test_council.py::test_a_vote_can_be_withdrawn_when_it_could_no_longer_be_cast`.
