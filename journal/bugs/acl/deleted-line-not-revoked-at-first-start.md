# A deleted line revoked nobody at the first start after a restore (open after an upgrade)

**Found by** a model tester who tried [an earlier fix](client-removed-at-start-not-revoked.md) on real processes.

**How it showed.** A client's line was deleted on a stopped host that last ran 0.4.0, or that was being restored from `keys/`. That host refused the client, and the others went on serving it.

**Cause.** A deletion is found by comparing the list with `NAME.listed`. That file is outside `keys/`, and 0.4.0 kept no names in it.

**Fix, for a restore.** `keys/NAME.hosts` carries the keys that were last applied, and a host with no record of its own compares with those. No release has had that file, so its format keeps its number. One that an unreleased build wrote passes for damaged, as a model tester found.

**Cost.** A spare that is made from a copy of `keys/`, and given a shorter list by hand, now revokes the rest on every host, as it would have after its first start. Its disk is the same as a restored host's, so one meaning had to be chosen.
The manual has always said that deleting a client revokes it, and a wrong revocation is the lesser harm. A copy without the list revokes nobody.

**What it broke.** A model tester found two ways in which a restore now revokes too much. Both were already so for a host that keeps `NAME.listed`, and both are known issues.
An older list that is edited by hand, beside a later `NAME.hosts`, revokes those who were allowed between. And a backup from between a deletion and its reload repeats the deletion, with the restore's date.
The first is the same on the disk as a deletion. For the second, the list's time does not survive a plain copy, and a low stamp would let an old `allow` outrank a real deletion.
The fix stays, since a client who is wrongly served is worse than one who must be allowed again.

**No fix can work after 0.4.0.** Take two hosts of 0.4.0 whose lists were written by hand. In one history both list Alice and Bob, and Bob's line is deleted on the stopped first host. In another, only the second host ever listed Bob, which is allowed, since `allow` does not travel.
0.4.0 stores a named client's key only in that list. So the first host has the same files in both, the second has the same list and revocations, and once the second has published, the descriptor is the same too. Yet Bob must be revoked in one history, and must not be in the other.
The changelog's steps for the upgrade say so.

**Test.** `test_a_line_deleted_before_a_restored_hosts_first_start_revokes` and `test_a_host_restored_without_its_list_revokes_nobody`. Expected to fail: `test_a_line_deleted_before_the_first_start_after_an_upgrade_revokes`, which removes the files that 0.4.0 lacked, and `ClientRecord.ABackupWithAnUnappliedDeletionCanUndoALaterAllow`.

**In 0.5.0** [only `revoke` travels](../../only-revoke-travels.md). A deleted line revokes nobody elsewhere at any start, so both costs are gone. A restored host says which key it misses: `test_a_line_deleted_before_a_restored_hosts_first_start_asks_for_a_command`. Straight after 0.4.0 it cannot know of one, by the argument above.
