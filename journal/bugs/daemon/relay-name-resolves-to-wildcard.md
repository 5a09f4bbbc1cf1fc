# A relay whose name briefly gave 0.0.0.0 exited 2

**Found by** a model tester, once.

**How it showed.** systemd does not restart a daemon after status 2, so the relay stayed down.

**Cause.** An address from a name was judged as one that was typed.

**Fix.** It exits 1 for a name. A running relay ignores such an answer.

**Cost.** None.

**Test.** `test_node_health.py::test_a_name_that_gives_no_usable_address_may_be_tried_again`.
