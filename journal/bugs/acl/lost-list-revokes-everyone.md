# A lost list of clients revoked them all, on every host

**Found by** a model tester.

**How it showed.** Before the release, a standby started without its `NAME.clients`. The serving host then refused every client, and emptied its own list.

**Cause.** The new rule that a key which leaves the lists is revoked took a missing file for an empty one.

**Fix.** A missing file makes the last list unknown, so nobody has left it.

**Test.** `test_a_lost_list_of_clients_revokes_nobody`.
