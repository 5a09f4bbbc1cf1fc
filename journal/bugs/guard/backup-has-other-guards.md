# A backup held a test network's guards

**Found by** the model tester for operators.

**How it showed.** A host was first tried on a test network, and then run for real in the same folder. Restored from `keys/` and `guards`, it drew new guards.

**Cause.** [The first network](other-network-erases-guards.md) kept the name `guards` for good.

**Fix.** The network in use has that name, and the other's file is set aside. A restored `guards` wins over one that was set aside.

**Cost.** A start on another network needs a disk that takes writes.

**Test.** `test_keeping_pins.py::test_a_start_on_another_network_leaves_the_first_ones_guards`.
