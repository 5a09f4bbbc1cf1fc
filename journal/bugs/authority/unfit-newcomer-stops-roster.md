# A newcomer that could not vote was voted in

**Found by** a model tester of the operator's tools.

**How it showed.** With one of four down, another was replaced by one whose clock was 5 minutes fast, or whose disk
was full. The roster stopped.

**Cause.** Any candidate that followed the chain counted as a voter. Only members could say whether they were fit.

**Fix.** A candidate stores each entry and holds its clock against it. The vote waits until it says that both are
well.

**Cost.** A candidate or a retired founder writes the roster at each entry, as a member does.

**Test.** `test_council.py::test_a_newcomer_that_could_not_vote_is_not_voted_in`.
