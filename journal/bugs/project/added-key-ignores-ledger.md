# `service add --key` served a retired address

**Found by** a model tester, by reading.

**How it showed.** After `service retire`, adding the same key file made the address reachable again.

**Cause.** The command sends the host the key alone, so the host used generation 0 whatever the ledger said. After `--supersede` that is the thief's.

**Fix.** The command reads the ledger beside the key, and refuses unless it is still at generation 0. A key that is copied away from its ledger, or given as bytes, cannot be checked.

**Test.** `test_guide_developer.py::test_the_command_takes_no_key_that_its_ledger_has_retired`.
