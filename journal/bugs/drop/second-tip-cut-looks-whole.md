# A second tip from the same page looked whole if it was cut

**Found by** a model tester.

**How it showed.** With scripts off, a source sent a message, went Back in Chromium, and sent another with two files, which was cut. There was no `INCOMPLETE.txt`.

**Cause.** Back restores the form with its ticket, and the first success had barred that ticket's note for good, for the sake of double clicks.

**Fix.** A success bars the note only for tries that had begun by then.

**Test.** `test_a_second_tip_from_one_form_says_that_it_was_cut`, which failed without the fix.
