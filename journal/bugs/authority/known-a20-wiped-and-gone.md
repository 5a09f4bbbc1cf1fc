# Open: one authority wiped and one gone stall the roster

**Found by** the model tester for operators, from a model's reading (a20).

**How it showed.** Of four, A and B are well, C has only its key, and D is gone. No entry comes until
operators sign a recovery entry.

**Cause.** C votes again only once it has heard from every other.

**Fix.** None is safe. Take two histories. In the first, all stand at height h. In the second, A was cut off
while B, C and D certified h+1, which relays have used; B then lies and claims h. Both look the same to A and
C. If C votes, A, B and C certify another h+1, and the roster forks with one liar, which R1 forbids. C's
silence costs entries but no visit.

**Considered, and wrong guesses.** Asking the relays for the newest head makes the second history unlikely,
but proves nothing: the relays that have h+1 may be the ones that are cut off. Even the word of all of them would not do, since B and D can hold h+1 alone.

**Cost.** The roster stops until D returns or a recovery entry is signed.

**Test.** `test_council.py::test_the_roster_goes_on_with_one_authority_wiped_and_one_gone`, which is expected
to fail.
