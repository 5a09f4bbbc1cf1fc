# A bridge was healthy while its transport was frozen

**Found by** a model tester.

**How it showed.** With obfs4proxy stopped by a signal, `status` stayed healthy.

**Cause.** The bridge asked only whether the program had ended.

**Fix.** Every 10 s it dials the transport's port and ends its side. If the program has not read that end 5 s later, the bridge is unhealthy.
It does not restart the program, since a flood can look the same, and would then cut every user.

**Limits.** A transport that does not listen on TCP is not checked.

**Test.** `test_transports.py::test_a_bridge_is_unhealthy_while_its_transport_is_frozen`.
