# `usable` was false while visits worked

**Found by** the model tester for operators.

**How it showed.** With two of four authorities down, the announced rings ran out, and it asked for more
relays.

**Cause.** It ignored derived rings.

**Fix.** They count while the authority has a trouble. A healthy one is about to announce a ring, and `testnet
up` should wait for that.

**Cost.** None.

**Test.** `test_council.py::test_a_network_is_usable_after_its_announced_rings_have_run_out`.

A later tester found the same with too few directories up for a new ring, and a healthy authority. Derived rings count then too:
`test_a_network_is_usable_with_too_few_directories_for_a_new_ring`.
