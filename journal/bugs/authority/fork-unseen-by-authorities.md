# Authorities do not see a fork if their own branch has a handover

**Found by** a model tester who tried the fixes.

**How it showed.** Three authorities were restored from old folders while the relays were out of reach, and voted out the fourth. When
the relays returned, every other node said that the roster had forked, and fetches failed. The authorities reported no trouble, went on
signing, and refused to draft a recovery entry, even with `--force`.

**Cause.** After a handover `Chain::trusts` gives no credit to a branch without it, so no proof counts at the authorities.

**Fix.** Retired keys were the reason for that, but here sitting authorities had signed the other branch. A head now counts in a proof if an earlier set certified
it, and more than f of the present set are among the signers. One replacement, removal or addition in a set of two or more always leaves that many. It
counts only as a proof: adopting on f+1 signatures would let them take the roster over. A node whose offered proof fails also tries to make its own.

There are then two ways out. `--force` goes on from the authorities' branch. Removing their `roster` files lets them go on from the relays'. The draft
names both, and picks neither by itself.

**What is left.** If too few of the signers still sit, the fork looks just like stolen retired keys. So does a branch of one entry at or below the
handover. The authorities then only report what the relays claim, with the second way out.

**Wrong guesses.** Counting f+1 present signatures on any header would let one liar and a retired key finish a certificate from an honest
vote in a failed round. Stopping on the relays' word would let a crowd of new relays stop the roster. Letting `--force` draft on a roster that goes on gives a
draft that is stale in 8 s.

**Cost.** None.

**Test.** `test_recovery.py::test_authorities_see_a_fork_though_their_own_branch_has_a_handover`, `test_an_authority_whose_handover_retired_*`,
`Fork.ANodeWithAHandover*`, `Fork.RetiredKeys*`, `Fork.NorDoThey*`. What is left is expected to fail in `Fork.AHandoverCanHideItFromTheAuthorities`.
