# A newcomer with only `keys/` could not be voted in

**Found by** the model tester for operators.

**How it showed.** All four had voted, and the motion was held for good.

**Cause.** A newcomer had to have a record of votes, and only members could regain one.

**Fix.** It is voted in without one if all who stay are voting and are more than f, since it can then regain
its vote as after a lost disk. Otherwise `network status` says what it needs.

**Considered, and wrong guesses.** Letting a key that is no member begin a record, as the note suggests, can
fork: a member with an empty disk also believes at first that it is none.

**Cost.** It cannot replace a lone founder without its whole folder.

**Test.** `test_council.py::test_a_newcomer_with_only_its_key_is_voted_in`.
