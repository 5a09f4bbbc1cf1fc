# On Windows, `browse` started a browser that had a policy for reporting

**Found by** a model tester for clients, under wine.

**How it showed.** Chrome was started with each of seven policies that report or hand on what it does, and Firefox with an AutoConfig that locked its proxy.

**Cause.** A list of nine prefixes to refuse, which each release of a browser outdates.

**Fix.** Every policy is refused but eleven that are known to be harmless, and so is any file of preferences that has been added to Firefox's own folder.

**Cost.** A home computer with some other harmless policy is refused too. The message names it.

**Test.** `test_windows.py::test_browse_warns_and_leaves_no_profile`.
