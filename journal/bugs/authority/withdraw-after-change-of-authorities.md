# A change of authorities that had been carried was said not to be waiting

**Found by** a model tester.

**How it showed.** `vote add CARD --withdraw`, after the newcomer had been seated, said that there was no such vote. For `remove` it said that no authority has that id. Both should be `carried`.

**Cause.** A withdrawal was completed from the roster as a new vote is. So `add` became a change of card, which is another motion, and `remove` was refused.

**Fix.** A withdrawal stays as it was given if that very motion seated the card, and is never refused for an id that has left.

**Test.** `test_council.py::test_a_change_of_authorities_that_is_withdrawn_too_late_was_carried`, which failed without the fix.
