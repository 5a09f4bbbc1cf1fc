# Connections that were cut were blamed on release 0.1.0

**Found by** a model tester, as a lead.

**How it showed.** After three dials that ended with no answer, `status` named only one cause: that the peers run 0.1.0.

**Cause.** That release hangs up in silence on a newer caller. But so does a full relay, or a firewall that cuts the connection, and a node cannot tell them apart.

**Fix.** The message says what was seen, and gives all three as possible.

**Cost.** None.

**Test.** `test_versions.py::test_a_client_says_that_its_network_speaks_another_version[silent]`, which demanded the old words and now demands the new.
