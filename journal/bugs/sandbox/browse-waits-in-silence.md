# `browse` waited for a list in silence

**Found by** a model tester.

**How it showed.** With the list's site hanging, `browse NAME` printed nothing for 60 s.

**Cause.** A client that has just started tries the list first, lest it go to a withdrawn address.

**Fix.** After 5 s `browse` says what it waits for. The wait stays: a shorter one would send slow clients to withdrawn addresses.

**Test.** `test_names.py::test_browse_says_that_it_waits_for_a_list`.
