# A revoked client was told that the host was `offline`

**Found by** a model tester.

**How it showed.** A client was revoked during a download on a line of 1 Mbit/s. Its next request got `offline` after 11 s, and the download hung for 45 s.

**Cause.** The host's goodbye was dropped with the circuit's queue, so the client tried to resume. The old points had been withdrawn, and the resume passed over the new descriptor without noting that it refuses the key.

**Fix.** A newer descriptor that refuses the key ends the resume as `key_rejected`, once no old point leads to the host. A session at a host that drains is spared, since that descriptor is its successor's.

**Test.** `Instances.AResumeWhoseKeyHasBeenRevokedIsToldSo`.
