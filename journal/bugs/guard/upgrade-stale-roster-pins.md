# A client that missed the upgrade lost good guards

**Found by** the model tester for operators.

**How it showed.** Clients of 0.1.0 were off while one relay joined and the network was upgraded. They replaced 5 of
15 guards that were still pinnable.

**Cause.** A node works classes out from its own stored roster of format 1. Placement is greedy, so a roster that
differs by one relay from the authorities' last gives other classes, and pins were replaced by those.

**Fix.** A node that has pins changes none until it holds a head of format 2. Pins from 0.1.0 have no addresses, so
the stored roster supplies them, and the node still asks only its guards.

**Considered, and wrong guesses.** Signed time alone does not cure it: the pins looked unlisted, not old.

**Cost.** If the authorities have not signed since the upgrade, a node whose guards of a colour are all visible by
its own reckoning waits for them.

**Test.** `test_keeping_pins.py::test_no_pin_changes_until_the_upgraded_authorities_have_signed`.
