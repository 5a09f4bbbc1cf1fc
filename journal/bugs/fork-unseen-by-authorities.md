# Authorities do not see a fork if their own branch has a handover

**Found by** a model tester who tried the fixes.

**How it showed.** Three authorities were restored from old folders while the relays were out of reach, and voted out the fourth. When
the relays returned, every other node said that the roster had forked, and fetches failed. The authorities reported no trouble, went on
signing, and refused to draft a recovery entry, even with `--force`.

**Cause.** After a handover `Chain::trusts` gives no credit to a branch without it, so no proof counts at the authorities.

**Still open.** No fix has been tried. Trusting that branch would let retired keys stop the network. Believing the ranks in relays' beats
would rest on claims that nobody can check. Letting `--force` draft on a roster that goes on is not enough either: the authorities can
sign only for their own branch, which drops the entries that the relays followed.

**Test.** `test_recovery.py::test_authorities_see_a_fork_though_their_own_branch_has_a_handover`, which is expected to fail.
