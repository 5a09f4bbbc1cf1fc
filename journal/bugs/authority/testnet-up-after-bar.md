# `testnet up` could not restart a network with a barred relay

**Found by** the model tester for operators.

**How it showed.** It failed after 120 s.

**Cause.** It waited for every relay to be healthy.

**Fix.** It does not wait for one that the authorities keep out.

**Cost.** None.

**Test.** `test_council.py::test_a_test_network_with_a_barred_relay_starts_again`.
