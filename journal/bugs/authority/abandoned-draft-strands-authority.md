# The signer of a needless draft never voted again

**Found by** the model tester for operators.

**How it showed.** Two of four were down, one operator signed a draft, and the two came back. The signer
stayed out, over restarts too.

**Cause.** A signature is stored as a vote in the next epoch, and nothing took it back.

**Fix.** A draft is dead once the roster is two entries past its parent: a quorum then stored an entry that it
would lose, and none of them had signed. The signer does not store the parent's height, and may have lost its
disk before it signed. So it bounds that height as after a lost disk, from fresh statuses of all the others,
and votes again two entries above it.

**Considered, and wrong guesses.** One later entry, as the note has it, is too few: those who precommitted it
may not have seen it decided, and could still sign. Counting from the signer's own roster is wrong if that
file was lost.

**Cost.** It waits until every other authority has been heard.

**Test.** `test_council.py::test_the_signer_of_a_needless_draft_votes_again`. The simulation's rash operators
exercise it.
