# A relay did not name the other version in `status`

**Found by** a model tester of the operator's tools, on 0.2.0.

**How it showed.** In a network of 0.1.0 it blamed its connection.

**Cause.** The trouble of checking in came first.

**Fix.** With no roster, the version comes first.

**Cost.** None.

**Test.** `test_versions.py::test_a_client_says_that_its_network_speaks_another_version`.
