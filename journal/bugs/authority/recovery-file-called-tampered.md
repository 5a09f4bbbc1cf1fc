# A draft that could not be read was called damaged

**Found by** a model tester of the operator's tools, on 0.2.0.

**How it showed.** A file of another user's was said to have been changed on its way.

**Cause.** One handler took every error for damage.

**Fix.** The file is read first, so its own error shows.

**Cost.** None.

**Test.** `test_council.py::test_a_draft_that_cannot_be_read_is_not_called_damaged`.
