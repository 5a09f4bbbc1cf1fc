# An empty file swallowed the next one

**Found by** the model tester for connectors.

**How it showed.** In a form as Werkzeug writes it, an empty file held the boundary, the next part's head and
its content, and the next file was missing. The answer was 200.

**Cause.** RFC 2046 lets a part end straight after its head. The head's parser took the boundary's line break
as its blank line, so the search for a line break and the boundary missed it.

**Fix.** `Multipart` has a state for the moment after a head, in which the boundary counts without a line
break.

**Considered, and wrong guesses.** Handing the last two bytes of the head back to the search fails when the
head's end arrives in pieces.

**Cost.** None.

**Test.** `test_receive.py::test_an_empty_file_does_not_swallow_the_next`,
`Multipart.AnEmptyPartMayShareItsBlankLineWithTheBoundary`.
