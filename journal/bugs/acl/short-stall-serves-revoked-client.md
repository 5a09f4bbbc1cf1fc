# A host whose line stalled briefly could serve a revoked client

**Found** while [membership](../../instances.md) was built.

**Cause.** A stall of under about 6 s was no absence, so the host did not look for revocations before it worked through its backlog.

**Fix.** [A lease on the list of clients](../../revocation-leases.md).

**Test.** `test_revocations.py::test_a_host_whose_line_stalled_takes_no_byte_from_a_client_revoked_meanwhile`, and `StreamGateTest.*`.
