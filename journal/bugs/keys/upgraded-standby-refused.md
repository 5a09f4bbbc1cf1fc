# Visitors refused a standby whose superseding keys 0.4.0 had made

**Found by** a model tester. It came of [an earlier fix](../directory/superseded-keys-come-back.md).

**How it showed.** One host had the identity key and the ledger, and the other signing keys of the same generation from 0.4.0. Two periods after a failover, earlier visitors got `bad_descriptor` from the healthy standby.
So they did from a retirement that 0.4.0 had made.

**Cause.** The first host began to prove its generation at its upgrade. The standby could not, and a visitor must take no proof for generation 0, since a thief can leave its own out.

**Fix.** Proofs belong to a generation, and not to a host: only one that 0.4.1 begins has them. The ledger's format says which, and 0.4.0 can read neither the ledger nor the keys of such a generation, so it has no host without a proof.
All other files stay in 0.4.0's formats, so a vault can be upgraded before its hosts. A retirement is taken on the identity key's signature.

**Considered.** A sibling could pass its proofs to the standby, but one that still runs 0.4.0 would publish none.

**Cost.** An owner who superseded under 0.4.0 must supersede once more to keep earlier visitors from the old keys.

**Tests.** `Signing.AGenerationThatTheLastReleaseBeganHasNoProofsAndKeepsItsFormats`, `StolenKeysInShortPeriods.ARetirementWithNoProofReachesThoseWhoHaveSeenOne`.

**Looked at again after 0.5.0, and still open:** `StolenKeysInShortPeriods.AVisitorCanGoBackIfRelease040MadeTheLaterKeys`.

**A second attempt: a forecast.** A host with such keys knows what they will show in each later period, which is a byte a period. It put 42 of those in its descriptor's body. A visitor kept them, and refused a descriptor with no proof that showed less.
That needs no new keys, and a standby of any release passes. [The patch](upgraded-standby-refused.patch), on f3aeb828, passes the open test in all four ways of visiting.

It was not kept, since the identity key has not signed the forecast, and nothing shows a visitor which hosts may give one. With the patch, a thief that held an ordinary service's *present* keys forecast too much.
After it had gone, its visitor refused the owner, in four ways of four, and in none when the thief gave no forecast. That would last a week past the end of the stolen keys, unless the owner superseded them.
So it would open every service to a new attack, to spare a few owners one command.

These were only weighed on paper:

| Way | Why not |
|---|---|
| The owner's host signs something new | Its keys of 0.4.0 and the thief's are alike but for their order within one period. Whatever it can sign, the thief can |
| Proofs for the periods after the last that 0.4.0 signed | By then the stolen keys, which are older, have mostly run out |
| The vault signs the forecast | It is sound, but helps only from the next `service sign`, which could as well supersede |
| The host shows its certificate for the period of the visitor's last visit | That tells it when this visitor last came. And a renewed file has no such certificate, which a thief would claim too |
| `service sign` supersedes unasked | It would stop each host that has yet to get the new file |
| The host gives visitors its certificates for all later periods, to compare with | It would work for those who stay to fetch them. But that is 147 kB for 180 days, kept for each address, and a new message |

Superseding once more ends it.
