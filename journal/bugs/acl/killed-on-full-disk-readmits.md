# A host that was killed with a full disk let a revoked client back in

**Found by** a model developer, as a cost of [an earlier fix](revoke-retry-refused.md).

**How it showed.** `revoke` failed, since the disk was full, and the client was shut out only in memory. After a kill the host read its old list. Its own descriptor told it of the revocation only if that had been published, and had not expired.

**Cause.** Every record of a revocation needed room on the disk.

**Fix.** When the record cannot be written, the host makes an empty file, `NAME.refused-HASH`, for each client that it has shut out. A start keeps such a client out, and `revoke` can be repeated by name. The file [is removed](old-refusal-undoes-allow.md) once the record is stored, or by `allow`.

**Considered.** Deleting the list needs no room either, but loses every client. A label with the revocation in its name needs the folder to be listed for each service. Making a new revocation at the start could undo an `allow` on another host.

**Cost.** A start looks for one file for each client.

**Left.** A disk that is read-only, hung or out of inodes takes nothing, and a full one that copies on write may not either. If the host is also cut off, nothing that outlasts the process has changed, so no fix can work. `revoke` has then failed, and says why.

**Test.** `test_client_lists.py::test_a_revocation_that_met_a_full_disk_and_no_network_outlasts_a_kill`.
