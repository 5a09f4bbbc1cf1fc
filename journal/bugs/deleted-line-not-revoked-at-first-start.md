# A deleted line revokes nobody at the first start after an upgrade or a restore

**Found by** a model tester who tried [an earlier fix](client-removed-at-start-not-revoked.md) on real processes. It is still open.

**How it shows.** A client's line is deleted on a stopped host that last ran 0.4.0, or that is being restored from `keys/`. That host refuses the client, and the others go on serving it.

**Cause.** A deletion is found by comparing the list with `NAME.listed`. That file is outside `keys/`, and 0.4.0 kept no names in it.

**Reasoned, and not built.** After 0.4.0 nothing on the disk has the deleted key. For a restore, `keys/NAME.hosts` could carry the names.
But a spare that is made from a copy of `keys/`, and given a shorter list, would then revoke the rest on every host.

**Test.** `test_a_line_deleted_before_a_restored_hosts_first_start_revokes` is expected to fail.
