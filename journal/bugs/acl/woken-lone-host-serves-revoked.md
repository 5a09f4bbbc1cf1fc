# A host that served alone passes a revoked client's bytes as it wakes

**Found by** a model tester.

**How it showed.** A private host's standby was stopped, and the host froze. The standby was started, and revoked a client. What that client then wrote on its open stream reached the first host's backend as it woke, under a second before the reset. 0.5.0 does the same.

**Cause, as read.** The lease is the least of those from listed instances, so with none it is always held, even if the record knows another host. A lookup starts after the absence, but the gate does not wait for it.

**Open.** No attempt has been made yet.

**Test.** `test_open_other_hosts.py::test_a_host_that_served_alone_passes_no_revoked_byte_as_it_wakes` is expected to fail.
