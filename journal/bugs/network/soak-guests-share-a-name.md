# The soak stopped when two guests came at once

**Found by** a run of `soak` at 30b45787, which ended after 8 minutes with a `KeyError` in the rig. The product had no part in it.

**Cause.** A guest's number, and so its name, key and folder, was the tenth of a second in which it was due. Guests come at random, so two share one in about a sixth of all runs.

**Fix.** Guests are counted. Their rate, and the soak's limits, are as they were.

**Test.** `test_soak.py::test_guests_that_are_due_at_once_have_names_of_their_own`.
