# A client called the network usable with every relay dead

**Found by** a model tester.

**How it showed.** Its `network status` said so a minute after they were killed.

**Cause.** It judged only the last roster, which nobody was left to change. [The earlier fix](../authority/usable-with-every-relay-dead.md) was for authorities.

**Fix.** A client or host also asks whether it gets through, by the function behind its `status`.

A relay or bridge builds no circuits, so it goes by whether any source of the roster answers.

**Not changed.** The command exits 0 whenever it has an answer.

**Test.** `test_the_network_is_not_usable_for_a_client_that_reaches_no_relay` and `test_the_network_is_not_usable_for_the_last_relay`.
