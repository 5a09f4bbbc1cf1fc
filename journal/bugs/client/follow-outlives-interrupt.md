# `name follow` went on after Ctrl-C

**Found by** a model tester.

**How it showed.** The command was interrupted while the site was slow, and the client followed the list all the same.

**Cause.** Nothing tied the fetch to its request.

**Fix.** A hang-up calls it off, unless the list has already come.

**Test.** `test_names.py::test_an_interrupted_follow_follows_nothing`.
